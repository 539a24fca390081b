# U8: `syncfs` succeeds without committing mapped stores

**Open.** Found by an independent test: after `syncfs`, a kill of the mount lost all stores.

**Cause.** The dirty pages belong to the [mapping inode](../design/mapping-inode.md), which is on another superblock. The kernel sends `FUSE_SYNCFS` only to `virtiofs` and `fuseblk`.

**Probed** on a small FUSE server, on Linux 7.3. None is built into the mount.

| Way | Result | Why not yet |
|---|---|---|
| `FUSE_HAS_SYNCFS` in `INIT` | Not offered | It needs a later kernel. |
| A `fuseblk` mount on a loop device | The request arrives, and its error is returned. | It needs Linux 6.18 and a loop device for each mount, which containers lack, and changes the filesystem's type. |
| A hidden file with dirty pages, of which a blocked notification locks the last | The first writeback announces the call, which waits for that lock. | The main connection would have dirty pages again, and a permanently blocked thread. |

With each, a stopped mount could block every `sync` of its machine. A handler would call `mapping.Server.PublishAllStores`.

A [rename](u4-published-without-stores.md) after `sync -f` does commit the stores, and reports their loss.

**Test.** `TestSyncfsCommitsMappedStores` is an expected failure.
