# N34, N35, K12 and K45: an expired cache was not safe in time

**Fixed** by the [mapping inode](../design/mapping-inode.md). The rest describes the design before it.

**Found by** an independent test of the mount (N35), in a recorded history (N34), in the documents (K12), and by a run of the race detector that hung with 4,196 threads (K45). After a change had returned, a mount that was cut off or had lost a leader still served old pages or an old size.

**Causes.**

1. An invalidation stopped at each dirty page, whose writeback waited for the cluster. The mount started another invalidation after each, without a bound (K45).
2. The inflation of the size waited for that invalidation and for `refreshLock`, and so for any blocked page read.
3. It also waited 0.4 s after an `lseek` or a `SETATTR`, and was omitted for a node with an appender.
4. A truncation gave up waiting for other mounts after 1 s, less than their subscriptions last.

**Fix** (`expiry.go`).

1. During an expiry, a writeback is answered at once, and its commit continues in the mount. Every later use of the file waits for it, and a failure is [reported](n20-close-after-lost-stores.md). An independent test showed that `munmap` then returned before the commit. It waits only for writebacks, so one is held until all commits have ended, with its pages locked and unmapped by blocked invalidations (`heldwriteback.go`). At first it also waited for the expiry, which deadlocked with `fuse_set_nowrite` in a truncation or an `fsync`; an independent test found that too.
2. The mount invalidates the intervals between the blocked page reads, one after another, and those reads start again. Readahead is synchronous, so every locked page has a request that the mount sees. The inflation takes no lock. The pages that a truncation holds back are [locked](t24-truncation-in-outage.md).
3. The inflation waits for the inode lock, or for the request of its next holder, instead of a timer. With an appender, the mount keeps that lock until the size is exact again, because the kernel takes the offset of an append from the size (`inflatedappend.go`). An append that gets past is [served](t25-append-gives-eintr.md).
4. A truncation waits at least 2 s, and without a limit of its own unless a refresh of its node is blocked.

**Cost.** A sequential read of a mapping no longer overlaps with the kernel's readahead.

**What remains.** `filemap_get_pages` takes a page without its lock, so only a [barrier](t82-reconnection-shortens-file.md) keeps a splice from the locked pages. An unprivileged mount has none. If the file ends in such a page, it does not inflate the size until that is gone, because that would expose zeros.

**Tests.** `TestHeldWritebackDoesNotWaitForTheExpiry`, `TestIsolatedMountDropsDirtyPagesAndKeepsTheirStores`, `TestIsolatedMountWithBlockedPageReadInflatesItsSize`, `TestIsolatedAppenderKeepsNoOutdatedSizeAndGetsExactPosition`. `TestSpliceOfDirtyPageWithoutBarrierIsNotStale` is the expected failure.
