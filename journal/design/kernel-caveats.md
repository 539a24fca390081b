# The caveats on names, listings and permissions

**Problem.** A caveat that can return wrong bytes or lose a write may stay only if the kernel leaves no choice. Sources are those of Debian's Linux 6.1.197, unless marked. [page-cache.md](page-cache.md) covers sizes and pages.

## Removed

`connect` ignored a socket's mode, other errors came before `EACCES`, `.` and `..` needed no search permission, `chown(-1, -1)` kept setuid bits, and capabilities and some callers' groups were ignored. See [kernel-permissions.md](kernel-permissions.md).

A write kept a program's `security.capability`, because `fuse_direct_write_iter` (`fs/fuse/file.c`) does not call `file_remove_privs`. Each commit of bytes now marks that key as removed, under a guard, and a delegation requires its absence. Deleting the key would need a read to keep the count of attributes. Checking at `open` would miss a later `setcap` on another mount. The cost, one lookup at apply for each undelegated write, has not been timed.

## Wrong bytes or a lost write

| Caveat | Source | Outcome |
|---|---|---|
| `../name` in a directory that another mount has moved was a file of the former parent | `fs/namei.c`, `follow_dotdot`, takes `d_parent` and calls no filesystem | Now `ESTALE`: the permission checks reveal the step. Moving the kernel's entry instead needs the rename lock, which the caller may hold. |
| The same for a final `..` with `O_PATH`, or in `chmod`, `chown` and `utimensat` | No permission request follows the step | Now `ESTALE`. See [k16-former-parent.md](../bugs/k16-former-parent.md). |
| The same for a caller that is not inspectable | Its two requests equal those of two `fstat` calls, where `ESTALE` would be a false error | The same |
| A bind mount on a remotely renamed name is detached, so later writes go beneath it | `fs/namei.c`, `lookup_fast`; `fs/dcache.c`, `d_invalidate`, calls `detach_mounts` | Stays. The only other reply says that the old name still exists. |
| A transaction commits after a write that the kernel has refused or shortened | `fs/fuse/file.c` (upstream): `fuse_direct_write_iter` calls `generic_write_checks`, and `fuse_direct_io` calls `fuse_get_user_pages`, before the request | Stays. The caller got the true count. |
| A FIFO or socket connects only one name on one mount | `fs/pipe.c`, `fifo_open`, uses the inode's `i_pipe`. No byte reaches the filesystem. | Stays. Hard links on one mount could share an inode, but the kernel then skips renames between its names. |

## Not forced by the kernel

An independent review found these to be choices. No kernel source excuses them.

| Caveat | What removing it would cost |
|---|---|
| A hypervisor that hides a freeze allows 0.63 s of stale reads | Every lease. No clock in the guest shows the freeze, so each read and path component would need a majority's answer. |
| A cut-off mount with an `O_APPEND` descriptor keeps its cached size | The kernel has one size for both purposes. An inflated one would leave an append that outlasts the outage at position 2^62, or would have to fail it. |

## Errors without effect, and local behavior

| Caveat | Source |
|---|---|
| A path is resolved step by step | The same on a local filesystem |
| False `EINVAL`, `ENOTEMPTY`, `ENOTDIR` or `EISDIR` from `rename` | `fs/namei.c`, `do_renameat2` and `may_delete`, before any request |
| `ESTALE` from `rmdir` after two remote moves | `fs/namei.c`, `vfs_rmdir`, marks the directory that it looked up as dead |
| False `EPERM` on a descriptor | `fs/attr.c`, `setattr_prepare`; `fs/namei.c`, `safe_hardlink_source`. Both test the cached inode first. |
| inotify and `ETXTBSY` cover one kernel inode | Both are state of that inode, and send no request |
| `AT_STATX_DONT_SYNC` | `fs/fuse/dir.c`, `fuse_update_get_attr` (6.12). The caller asks for the cache. |
| `.go-fuse-epoll-hack` is reserved | go-fuse answers for it, and fails every read and write |
| A long listing fails with `EIO` after a long outage | It never mixes snapshots |
| No access control lists, and no `atime` updates | An error, and the behavior of `noatime` |
