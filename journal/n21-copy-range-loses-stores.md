# N21: `copy_file_range` undid stores to other bytes of a page

**Found by** an independent test of the mount. About 3% of the stores were lost.

**Cause.** After a successful reply, `__fuse_copy_file_range` discards every page that the copy touches, dirty or not. Its comment admits the loss.

**Fix** (`copyrange.go`). If the first or last page is partial and can be dirty, the mount commits the copy and then replies `EOPNOTSUPP`. The kernel discards nothing and copies with `WRITE` requests, which the mount only acknowledges. Replying before the commit was tried first, and an independent test showed that the copy was then not atomic. A caller that cannot be inspected still gets that.

**Cost.** The kernel reads the source of such a copy once more, in 64 KiB steps.

**What remains.** A pending signal would make the kernel restart the committed call without end, which an independent test found. Such a caller gets the ordinary reply, with its risk. A later signal shortens the count. A file's very first page fault and store can fall between the reply and the discard. If the source shrinks during such a copy, its count can be too low.

**Tests.** `TestCopyRangeKeepsStoresToItsFirstAndLastPage`, `TestCopyRangeIntoMappedFileIsAtomic`.
