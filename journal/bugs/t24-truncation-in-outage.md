# T24: a truncation with a dirty page gave `EIO` in a short outage

**Fixed** by the [mapping inode](../design/mapping-inode.md). The rest describes the design before it.

**Found by** an independent test of the fixes. `ftruncate` failed about 1.5 s into a cut-off of 2.5 s.

**Cause.** An expiry must take the pages from the mappings before the writers stop waiting. `fuse_do_setattr` holds back every writeback until its reply, so [N35's fix](n35-cut-off-mount-stale-cache.md) failed the truncation.

**Fix** (`lockedpages.go`). If an expiry sees no writeback for 20 ms, it invalidates each page by itself. The invalidation of a dirty page blocks with that page locked and unmapped, so a fault waits as it would for a dropped page. This also covers the dirty pages behind an `fsync` or 128 asynchronous calls, which N35's fix had left mapped.

**Cost.** A thread for each such page, until the truncation ends. A splice takes no page lock, so it needs a [barrier](t82-reconnection-shortens-file.md).

**What remains.** Above 2,048 such pages in a mount, the truncation still fails. One thread locks one page, the kernel offers no other way to keep a cached page from a mapping, and `fuse_dev_do_write` refuses the error codes that would restart the call.

**Tests.** `TestTruncationWithDirtyPagesOutlastsAnExpiry`, and the expected failure `TestTruncationWithManyDirtyPagesOutlastsAnExpiry`.
