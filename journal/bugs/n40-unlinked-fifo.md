# N40: an open FIFO or `O_PATH` descriptor went stale after its unlink

**Found by** independent tests of the store and of real programs. `cat` into such a FIFO failed after 5 s.

**Cause.** The kernel opens these without a request, so nothing pins the inode, and `fstat` gave `ESTALE` once it was reclaimed.

**Fix.** A GETATTR of a reclaimed inode without a handle repeats the last attributes with no links, as for a directory.

That left `ESTALE` for a change or a reopening. So a mount now keeps a FIFO's inode, as for an open file, until the kernel forgets its node (`TestOpenFIFOKeepsItsInode`).

**Cost.** A pin for each cached FIFO. One that another mount unlinks stays, without bytes, until this kernel drops the name.

**What remains.** `O_PATH` of any other file (`TestPathDescriptorKeepsItsInode`). `do_dentry_open` returns before it calls the filesystem, so an open node equals a cached one. Pinning those would keep the space of every deleted file that any mount has looked up. An independent test showed the same for the source of a bind mount. The mount tables show those, so a fix for them is left to try.

**A related bug**: a mount that is paused after a CREATE can lose the file before the kernel's permission check. `ESTALE` made the kernel repeat the open, so that one `O_CREAT|O_EXCL` created its file twice. That check now gives `EIO`.

**Tests.** `TestDescriptorWithoutHandleOutlivesItsInode`, `TestOpenDoesNotCreateAgainIfItsFileIsReclaimed`.

**Fix for a local unlink.** The mount retains the victim before it commits an unlink or a replacing rename, and releases it at FORGET, which follows at once unless something holds the node (`TestPathDescriptorAndBindMountKeepLocallyRemovedInode`). The plan was to pin only after a second without FORGET. No timer is needed, because a retention is only an entry in memory until the next round of pins. A remote unlink is a documented limit.
