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

A delivery of the `O_DIRECT` reads of snapshots needs no guess. It was written, but its test did not finish, and it was not kept.

**Still open:** io_uring, those AIO calls, reads of snapshots or through overlayfs, and `O_DIRECT` reads of another filesystem. `TestRingReadIntoMappingSurvivesAnExpiry` is an expected failure. A prototype on a small FUSE server recovered such bytes:

1. It held the writeback of the first page of an invalidation, which has then unmapped its whole range.
2. `POSIX_FADV_DONTNEED` evicted the pages without another reference.
3. It spliced the others into a pipe, and compared them with their copies before each page read and sync.

That was not built into the mount. It adds a second path for stores. A page that is read again before the direct read ends shows old bytes until the next comparison. And the guard of a stopped mount, which drops the pages first in the case of a stall, would need all of it too.
