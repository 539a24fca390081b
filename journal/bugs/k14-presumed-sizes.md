# K14 and K15: what the mount cannot observe or prevent in the kernel

This describes the design before the [mapping inode](../design/mapping-inode.md) and the [read gate and size cache](../design/size-cache.md). The [known issues](../../docs/known-issues.md) have what remains.

**Found in** the journal. Both stay open.

**K14.** The mount presumed after 10 ms to 1 s that the kernel had applied a reply. The request of the next holder of the inode lock now proves that, and so does the mount's own acquisition of that lock. A timeout must remain: the holder can be waiting for the mount in a permission check, whose `GETATTR` does not show the lock. Since [T53](t53-stalled-mount-loses-stores.md), these timeouts omit the pauses of the mount, and that of a `SETATTR` also requires that its thread has run. So does the 10 ms of a write since [T90](t90-late-raise-exposes-zeros.md). A single thread that stalls for as long, while the rest of the mount runs, still defeats them.

A splice can still end in zeros: `filemap_splice_read` takes a page and then reads the size, without a lock or a request. `TestSpliceOfGrowingFileNeverEndsInZeros` is its expected failure, but cannot force that order.

While another mount truncates a growing file, `sendfile` can also have zeros in its middle, from a former end of the file to the end of that page. The script `truncation_zeroes_splice` showed that 8 times in 1,832 truncations on a loaded machine. Its cause is not established, and no fix was tried.

**K15.** This claim was later [refuted](k15-inactive-mount-keeps-pages.md): no fix is possible. `filemap_fault`, `filemap_map_pages` and `filemap_splice_read` use a cached page without calling the filesystem, a page has no timeout, and only the mount process can send an invalidation. Writers would have to wait for a dead mount forever, or no file could be mapped or executed.
