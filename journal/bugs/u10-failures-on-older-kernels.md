# U10: the mount's tests failed on Linux 6.12 and 6.1

**Found by** `make test-kernel`. **Partly open.**

## The first run

The tests ran one process each, under emulation with four processors, beside a load average of 35 to 685, and on several commits.

| Kernel | Passed | Skipped | Over a limit of 120 or 200 s | Not run |
|---|---|---|---|---|
| 6.12.124 | 374 | 32 | 12 | 10 |
| 6.1 | 80 | 37 | 1 | About 300 |

| Failure on 6.12 | Cause | Fix |
|---|---|---|
| `TestBindMountsSurviveSeveralRemoteChanges` | [T420](t420-former-parent-blocks-move.md), on every kernel | In the mount |
| Both `killDuringInvalidation` tests, in their set-up | `sendfile` is a direct read there, and locks no page | They also start a readahead, and repeat the invalidation |
| `TestPageReadAfterATruncationDoesNotWaitForAReturnedWrite` | The same | It is skipped if the splice has no cached page |
| `TestEvictionOfPageCopiesLosesNoStore` | Probably the guest's read-only `/var/tmp` | It passed once with a tmpfs there. In another such run, its first plain write gave `EIO` within 14 s (see below). |

Reading that kernel's source also showed [mixed names in revalidations](k9-bind-mounts.md).

## The second run

Each test ran in its own process, in guests with one emulated processor, `preempt=full`, `GOMAXPROCS=4` and `GOGC=400`. Emulation took about 30 times the processor time, and even an idle cluster saturated its guest. The builds were from c42a2827 to 2d3d0450. The table has each test's last result, and most failures and timeouts of the first pass were rerun. No kernel logged a warning.

| Kernel | Passed | Skipped | Failed | Timed out | Not finished |
|---|---|---|---|---|---|
| 6.12.124 | 438 | 31 | 1 | 10 | 8 |
| 6.1.0-61 | 317 | 154 | 0 | 3 | 14 |

125 skips on 6.1 need writable mappings. Five on each kernel need the Go toolchain, which the guest's `PATH` lacks. The others are expected failures, or need a newer kernel or ext4.

| Failure | Kernel | Cause | Fix |
|---|---|---|---|
| `EIO` from a plain write after 3 to 9 s, in five tests | 6.1 | [T455](t455-overload-fails-writes.md), on every kernel. The `EIO` of the first run is probably the same. | df185b60, with which all five passed |
| `TestOpenDoesNotWaitForBlockedRefresh` | 6.1 | [T28](t28-open-waits-for-refresh.md) | An expected failure there |
| `TestBlockedReadTakesNoMemoryBeyondItsBudget`, `TestRingReadAtTheFilePositionIsRefusedAfterOrdinaryReads` | 6.1 | `O_RDONLY` reads through the page cache | They use `O_RDWR` there |
| `TestPageReadAfterATruncationDoesNotWaitForAReturnedWrite` | 6.12 | Its skip counted every cached page, and a raise of the size creates one | It examines a page that only a readahead creates |
| `TestCloseFailsAfterUnpublishedStoresUntilASyncSucceeds`, 4 of 4 | 6.12 | Probably the flush after a late renewal, which commits the store before the hook exists | It stores after that, and passed twice |
| `TestStoppedMountBlocksDirtyPagesAndKeepsTheirStores` hung in `waitid` | 6.12 | Probably a thread in a call on its own mount, which cannot stop | `stopProcess` accepts such a thread, and it passed twice |
| `TestSyncfsDuringAnotherCommitsItsOwnStores`, 8 of 20 | 6.12 | The second store waited in `fuse_wait_on_page_writeback`, and that writeback for the test's hook | The hook also ends then. 12 of 12 passed. |
| `TestOpenKeepsPagesOfUnchangedFile`, `TestQueuedCallsFailTogetherInAnOutage`, `TestLongReadBesideAsynchronousReadIsOneSnapshot` | 6.12, 6.1, 6.1 | Not established. Each failed once beside requests of seconds: by dropped pages, a wait of 30 s, and a staging of 48 s. | None. The reruns passed. |
| `TestRefreshOfManyFilesMakesBoundedCalls` | 6.12 | Not established. The refreshes of 148 files did not begin within 30 s. | None |

## The stale byte

It was in `TestSimultaneousSyncsOnTwoMountsAreVisibleAtOnce`, and needs no older kernel. On Linux 7.3, that test ran in an autogroup with nice 19, on one processor beside a busy process.

| Build | Runs | With a stale byte | Ended by the limit of 4 minutes |
|---|---|---|---|
| 30da106c, with a log of its expiries | 13 | 8 | 3 |
| Between c42a2827 and 2d3d0450 | 35 | 0 | 24 |

In each of those 8 runs, expiries ended from 1 to 10 s after their subscriptions. So the writers had stopped waiting before the drop, which is [K15](k15-inactive-mount-keeps-pages.md). The guard now makes a drop for which the mount is late. The log of the original failure is gone, so its cause is an inference. The runs that reached the limit made fewer rounds. On 6.12, the test has now passed once.

## What remains

- A mount and its guard that both get too little processor time still show stale pages.
- A starved mount on 6.12 once logged `errUndecidedStore`, which fails the next sync with `EIO`.
- The failures without an established cause, and these tests, which need more processor time than one emulated processor has. A hang in them is not ruled out.

| | Both kernels | Only 6.12 | Only 6.1 |
|---|---|---|---|
| Timed out | `BufferedReadsAgreeWithLocalFile`, `ListingIsOneSnapshot`, `RemoteChmodDecidesNextCheck` | `GuardAnswersWritebacksThatStoppedMountHasRead`, `PermissionsMatchLocalFilesystem`, `RacesHaveOneWinner`, `ReadIsNeverTorn`, `StatIsFreshDuringGrowingTruncate`, `StoresToBytesThatWereJustReadAreCommitted`, `WritebackDuringAnUpdateUndoesNoWrite` | None |
| Not finished | `BufferedReadIsOneSnapshot`, `ConcurrentAsynchronousAppendsAreWhole`, `PermissionsMatchOutsidePIDNamespaceOfMount`, `PosixSuite`, `RandomCallsOnTwoMountsAgreeWithLocalFile`, `ReadIsNeverTornUnderSignals`, `ReplacedFileAlwaysOpensWhole`, `SeekToEndIsFreshDuringStat` | None | `AsynchronousAppendLandsWholeAtTrueEnd`, `AsynchronousReadIsNeverTorn`, `LongerAsynchronousCallIsRefusedWithoutEffect`, `PermissionsMatchLocalFilesystem`, `ReadIsNeverTorn`, `StatIsFreshDuringGrowingTruncate` |
