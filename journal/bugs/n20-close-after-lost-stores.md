# N20 and K10: `close` and an unlock succeeded although stores were lost

**Found by** an independent test of calls during faults (N20); K10 was documented. A writeback failed in an outage, and `close` succeeded after an unlock or a read.

**Cause.** `fuse_flush` learns of the failure from the inode's one `AS_EIO` flag, which any sync, direct read or `close` clears. An unlock ignored the result of its own `fsync`.

**Fix.** The mount records a failure in every open descriptor of the inode (`inodestate.go`). The next unlock and the next `fsync` of each report it, and each `close` of an `O_RDWR` descriptor does until an `fsync` has succeeded, because a duplicate may be closed first. A failing unlock still releases the lock: the stores are lost either way, and most programs ignore its result.

An independent test found two regressions of this. A failure that no call had seen was not reported to a later descriptor. And the copy of a page took the bytes of a failed writeback, so repeating the store changed nothing; those bytes now count as changed until they are committed or dropped.

**Cost.** `close` repeats an error that `msync` has reported.

**Tests.** `TestUnlockAndCloseReportLostStores`, `TestLaterHandleReportsFailureThatNoCallHasSeen`, `TestStoreThatIsRepeatedAfterFailedWritebackCountsAsChanged`, `TestCloseFailsAfterUnpublishedStoresUntilASyncSucceeds`.
