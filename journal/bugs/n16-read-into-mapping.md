# N16: bytes that `read` put into a shared mapping were lost

This describes the design before the [mapping inode](../design/mapping-inode.md) and the [read gate and size cache](../design/size-cache.md). [Spilled page copies](../design/spilled-page-copies.md) has the last fix, and the limit that remains.

**Found by** an independent test of the mount, and by Java's `FileChannel.read` into a `MappedByteBuffer`. Pages of the output were zeros, and no call failed.

**Cause.** A direct read pins its buffer before the request (`fuse_get_user_pages`), and the reply fills those pages. `invalidate_inode_pages2_range` removes a pinned page from the page cache. The mount does that at each refresh, and the kernel at each `mmap` (`fuse_file_mmap`) and write, so making the mount's own drops wait would not suffice.

**Fix.** If the buffer of a read is a shared mapping of a file that may be FUSE's, the mount that serves the read stores the bytes itself, a page at a time, and reads each page back until it has them (`caller/delivery.go`). The reply then only repeats them.

A node also keeps its pages after its own writeback: the commit returns the version that it has replaced, which shows that nobody else changed the file (`ownversion.go`).

**Cost.** Each read of 256 bytes or more opens the caller's `maps` for one `PROCMAP_QUERY`. A read into a shared mapping makes two more system calls per page. Shorter reads, and all reads before Linux 6.11, are checked only while this mount has supplied a page that can become dirty.

**What remains.** The mount cannot find the buffer of an AIO or io_uring read or of an uninspectable caller, and takes no part in an `O_DIRECT` read of another filesystem. Those can still lose bytes if anything else drops the pages during the read: another change of the file, or an `mmap`. The latter sends no request, so the mount can neither delay nor notice it. For the read of another filesystem, no fix is possible with direct I/O: `invalidate_complete_folio2` ignores the references to a page, and the mount learns of neither the pin nor the end of that read.

**Tests.** `TestReadIntoMappingSurvivesTheDropOfItsPages`, `TestOwnWritebackDropsNoPage`, `TestConcurrentCallsLoseNoBytes`.

## AIO reads across an expiry

An outage both delays a read and makes the mount expire the read's pinned buffer, so an AIO read into a mapping was almost certain to lose its bytes. Requests are synchronous now, so the thread is still in `io_submit`, and `DeliverRead` finds the buffer among its entries (`decodeRead`). It gives up if two entries contain the request, if the call has over 256, or if the process has an io_uring, because a store to the wrong buffer would corrupt the program. `TestAIOReadIntoMappingSurvivesAnExpiry` shows it. The two older tests of pinned pages would now pass whatever the mount drops, so they use reads that it does not deliver.

## Ring reads across an expiry

Two attempts searched the entries of the process's rings, only around a missed renewal or an expiry. Both were removed, because nothing proves that the true entry is still there.

| Attempt | Result |
|---|---|
| Deliver the read if all matching entries name one buffer | It passed the test of N16. An independent test then reused the true entry while an idle ring held that of a completed read, and the mount overwrote synced bytes of that mapping (T405). `TestCompletedRingEntryGetsNoStore` shows that case. |
| Give `EIO` if a matching entry names a shared mapping and an expiry overlaps the request | It stores nothing, but the same stale entry would fail a healthy read. A drop before the request arrives was still silent. |

## Reads of snapshots

An `O_DIRECT` read of a snapshot is now delivered like that of a live file. `TestSnapshotReadIntoMappingSurvivesAnExpiry` shows it.

## An exact error from retained pages

Nothing but a direct read changes a page after its drop, and a pin dirties its page. So before its drop, an expiry splices the dirty blocks and those of the last 128 writebacks into pipes (`mapping/pinnedpages.go`). It hashes each page after the drop, and again at each sync point, before that page is read again, and at the end of the watch. A change is recorded as a failed writeback, unless the page's successor has been dirty, as it is after a delivery. No ring entry or descriptor is inspected, so the source of the read does not matter.

`expiry_loses_pinned_read.py` with `TRIGGER=outage` lost 4,096 of 4,096 bytes silently before, and gave `EIO` in 3 of 3 runs afterwards. `TestConcurrentCallsLoseNoBytes`, which [the guessed error](../design/pinned-read-buffers.md) failed, passed 90 s with faults (one run).

| Rejected by reasoning | Why |
|---|---|
| Find exactly the pinned pages: hold the first writeback of an invalidation, which has then unmapped its range, and evict the others with `POSIX_FADV_DONTNEED` | A prototype did that in 22 ms for 16 MiB. It is serial and needs a complete flush, while the writers wait only 0.17 s. A program can map the pages again meanwhile. |
| Commit the changed bytes instead of the error | Each `write` and truncation would have to compare all retained pages first, up to 32 MiB, or the late commit would undo it. And a page that has been read again shows the old bytes until the next comparison. |
| Compare with the mount's copy, which would close the interval between the drop and the first hash | An update can change the copy after the drop of its page, which would fail a healthy program. |

**Cost.** The drop of a file that can have stores starts up to 10 ms later. A mount holds up to 256 pipes and 32 MiB of dropped pages, until they are rewritten, their file is closed, or it has been connected for a minute. Each sync point hashes those of its file meanwhile. By reading, one needless `EIO` is possible: the thread of a delivery is descheduled inside the kernel's copy of one page, for the whole drop.

**Tests.** `TestSyncReportsRingReadIntoADroppedPage`, `TestExpiryFailsNoSyncAfterADeliveredRead`, `TestExpiryFailsNoSyncWithoutADirectRead`.

**Still open.** The bytes are lost, and loads show the former ones until a sync point fails. `TestRingReadIntoMappingSurvivesAnExpiry` is an expected failure. The loss is still silent in these cases:

- The guard drops the pages, because the mount is stopped or 40 ms late. It has no descriptor of a mapping inode, does not know the earlier writebacks, and would have to hand its pipes over. The script is an expected failure with `TRIGGER=stop`.
- The read ends between the drop and the first hash, as a short read of a local disk does.
- The page exceeds one of the bounds above. An independent test found the loss silent in 8 of 8 outages beside 300 idle writable mappings, in 2 of 4 beside 32, and in 1 of 12 without any, on busy cores. A file without a writeback in the last 3 s now waits for no thread. That left 3 of 4 and 0 of 4 (one run each), and has no test of its own.
- The program stores to the same page before the read ends.
