# T52: `fstat` did not end the refusal of a write

**Found by** an independent test of [K1's fix](k1-unreadable-append-flags.md), which caused it.

**Symptom.** In a rootless sidecar, a `pwrite` at the former size of a file gave `ESTALE` for 1 s after each remote extension, although `fstat` preceded each attempt.

**Cause.** Such a mount has neither handles nor a caller's descriptor, so it could not take the inode lock for a raise. After a raise without it, the former size stays ambiguous.

**Fix** (`alias.go`). The mount opens the kernel's inode by a second name, in a directory that only it can enter. The file's own path was not enough: it is gone after an unlink, and needs directory locks whose holders may wait for the mount.

**What remains.** A raise that cannot wait for the lock: the inflation of a cut-off mount, and one that has waited for 250 ms. `fuse_direct_IO` then lets the submitter of an append continue, and its request can wait for a background slot, so it equals a later overwrite. The lock also needs an open, and so read permission. The refusal protects other mounts' appends, and stays.

**Cost.** An uninspectable caller's write at the end of a file now reads the cached size on these mounts too. The median of 4 KiB rose from 3.4 to 4.9 ms, in three alternating runs on an overloaded machine. If the kernel has evicted the directory, and the holder of the root's lock waits for the call, that gives up after 5 s.

**Tests.** `TestUninspectableWriteAtFormerSizeSucceedsAfterFstat`, `TestUnprivilegedMountOpensItsFileWhileTheRootIsLocked`. `TestUninspectableWriteAtSizeBeforeOutageSucceedsAfterFstat` is the expected failure.
