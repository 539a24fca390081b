# N40: an open FIFO or `O_PATH` descriptor went stale after its unlink

**Found by** independent tests of the store and of real programs. `cat` into such a FIFO failed after 5 s.

**Cause.** The kernel opens these without a request, so nothing pins the inode, and `fstat` gave `ESTALE` once it was reclaimed.

**Fix.** A GETATTR of a reclaimed inode without a handle repeats the last attributes with no links, as for a directory. A change of its attributes, and a reopening through `/proc`, still give `ESTALE`.

**A related bug**: a mount that is paused after a CREATE can lose the file before the kernel's permission check. `ESTALE` made the kernel repeat the open, so that one `O_CREAT|O_EXCL` created its file twice. That check now gives `EIO`.

**Tests.** `TestDescriptorWithoutHandleOutlivesItsInode`, `TestOpenDoesNotCreateAgainIfItsFileIsReclaimed`.
