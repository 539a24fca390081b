# N23: an unlock skipped the writeback

**Found by** independent tests of the mount: after `mprotect`, after `umount -l`, and on a mount in a user namespace whose caller had no descriptor that the mount could find. A counter under `flock` lost increments.

**Cause.** The writeback needed a writable mapping at that moment, and a call of the mount on itself, whose failure was only logged.

**Fix.** An unlock writes back whenever the node has pages and has been open with `O_RDWR`. If the mount cannot call itself, it drops the pages with a notification, which also writes them back.

That rule had also taken any mapping of an uninspectable caller for a writable one, so two SQLite readers with `mmap_size` on such mounts got `ENOLCK`. Such a mapping now counts from its first writeback.

**Cost.** One `fsync` of the mount on itself for each unlock of such a file.

**Tests.** `TestUnlockWritesBackMappingThatIsNoLongerWritable`, `TestUnlockWritesBackStoresAfterLazyUnmount`.
