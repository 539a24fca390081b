# U8: `syncfs` succeeded without committing mapped stores

**Found by** an independent test: after `syncfs`, a kill of the mount lost all stores.

**Cause.** The dirty pages belong to the [mapping inode](../design/mapping-inode.md), which is on another superblock. The kernel sends `FUSE_SYNCFS` only to `virtiofs` and `fuseblk`.

| Way, probed on Linux 7.3 | Result | Verdict |
|---|---|---|
| `FUSE_HAS_SYNCFS` in `INIT` | Not offered | It needs a later kernel, and should then replace the barrier. |
| A `fuseblk` mount on a loop device | The request arrives, and its error is returned. | It needs Linux 6.18 and a loop device for each mount, which containers lack, and changes the filesystem's type. |
| A hidden file with dirty pages, of which a blocked notification locks the last | The first writeback announces the call, which waits for that lock. | It needs a process for the mapping, which can be killed or stopped, and a permanently blocked thread. |
| A hidden file with a dirty **inode** | The flusher sends a synchronous `SETATTR`, and `syncfs` waits for the flusher. | Chosen (`fs/mount/syncbarrier`). Nothing is blocked between calls. |

**Fix.** The first page read that can lead to a store makes the hidden inode dirty. The handler of its `SETATTR` makes it dirty again, and then commits all stores, so a `syncfs` that begins meanwhile gets a later writeback. After a loss, it sets the writeback error of the superblock through a second hidden inode. Within 0.1 s after the last writable mapping, the barrier is released.

- Without a writeback cache, every FUSE inode has `S_NOCMTIME` and `S_NOATIME`. The one remaining call of `mark_inode_dirty` is in `generic_file_direct_write`, if the cached size is below the end of the write. The mount forces that order with a blocked page read. The kernel raises the size in the same branch, so each attempt checks its own success.
- The first version locked one page, and waited for FUSE to raise the size. Linux 7.3 invalidates the pages once before that and once after, so two reads now take turns.
- The hidden inodes are looked up at the start, and pinned by a fanotify mark. A later lookup could wait for the root directory's lock, and a descriptor would prevent the unmount.
- The descriptors are on a private copy of the mount, or `umount` would give `EBUSY` just after a program's exit.

**A killed mount.** The end of the connection completes the `SETATTR` without an error. So a socket's queue holds a descriptor of the second file while the barrier is active. The guard takes it, holds the flusher's request back, and serves the requests that set the error. If the guard is killed too, or after `umount -f`, nothing can set it. The first version had [further bugs](t410-sync-barrier-regressions.md).

**Cost.** About 20 local requests at the first writable mapping and at each writeback. The kernel's periodic writeback now commits the stores too. While the machine has many dirty pages, the flusher repeats the writeback without a pause, so the mount delays those replies by up to 0.2 s.

**Tests.** `syncfs_test.go` in `fs/mount`. The expected failures there are `TestSyncfsFailsIfItsMountIsKilledWithItsGuard` and `TestSyncfsAfterForcedUnmountFollowsTheStores`.
