# K14 and K15: what the mount cannot observe or prevent in the kernel

**Found in** the journal. Both stay open.

**K14.** The mount presumes after 10 ms to 1 s that the kernel has applied a reply. The request of the next holder of the inode lock now proves that for a `SETATTR` or an `lseek`, and so does the mount's own acquisition of that lock. The timeouts remain for when neither comes. They run from the preparation of the reply, so a pause of the mount just then defeats them. A splice can still end in zeros: `filemap_splice_read` takes a page and then reads the size, without a lock or a request. `TestSpliceOfGrowingFileNeverEndsInZeros` is its expected failure, but cannot force that order.

**K15.** No fix is possible. `filemap_fault`, `filemap_map_pages` and `filemap_splice_read` use a cached page without calling the filesystem, a page has no timeout, and only the mount process can send an invalidation. Writers would have to wait for a dead mount forever, or no file could be mapped or executed.
