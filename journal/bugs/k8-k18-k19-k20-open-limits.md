# K8, K18 to K20: what stays open, and why

**Found by** reviews of the kernel's source and of the mount. The sources below are those of Linux 6.12.124. Each but K18 has a test that is expected to fail, in `knownbugs_calls_test.go` or `outcome_test.go`.

| ID | Bug | State |
|---|---|---|
| K8 | A transaction commits after a write that the kernel refused or shortened | Fixed where a request arrives: a partly unmapped buffer, or a call that `RLIMIT_FSIZE` shortens, now fails the transaction (`TestTransactionCannotCommitAfterPartlyMappedBuffer`). If `generic_write_checks` or the first `fuse_get_user_pages` fails, the kernel sends nothing, so no fix is possible. |
| K18 | Two mounts both lock a directory | No fix is possible. `fuse_dir_operations` has neither `flock` nor `lock`, so `fs/locks.c` grants the lock without a request. |
| K19 | Only each request is atomic for AIO, io_uring, splices and uninspectable callers | No fix is possible in general: no request is marked as the last, and the arguments can be gone. An uninspectable `writev` ends a request after 256 segments, which the request does not show, so a short vectored append can be interleaved (T5). Ending a long asynchronous append with a short count instead of an error was tried, and `fuse_get_res_by_io` turns that into `EIO`. |
| K20 | False errors without effect under remote changes | See below. A first review called all of them impossible to fix, which was wrong. |

For K8, `vfs_write` can fail in `access_ok` or `rw_verify_area` before it calls the filesystem, and `fuse_direct_write_iter` only locks and unlocks the inode if `generic_write_checks` fails. The requests then equal those of a program that has made no such call, whose commit must succeed. The thread's `syscw` names no descriptor and no result, and omits the first two failures.

K18 is in the failure model. Its proof was checked against the sources of 6.12.124 and of mainline commit 006ff749, and `TestLockOnDirectoryHoldsOnlyWithinItsMount` shows the same behaviour on 7.3, whose source was not available. If two mounts have an unlocked directory open, `LOCK_EX | LOCK_NB` must succeed on either, and neither mount learns of it, so both succeed. One refusal is possible, and was not built: each mount but one could hold its own local `flock` on every directory that several have open. That costs a commit for each `opendir`, and any listing elsewhere would make a free directory appear locked, which is another wrong answer.

## K19, case by case

| Call | Why only a request is atomic |
|---|---|
| Uninspectable caller | `fuse_direct_io` keeps `count` to itself. A full request can be the last, so it must commit before its reply. |
| `splice`, `sendfile` | `iter_file_splice_write` makes one write for each pipe load, and the later bytes need not exist yet. |
| AIO and io_uring within the size | The submitter has returned, and may have reused its control block. |

## K20, case by case

| Error | Source | State |
|---|---|---|
| `rename`: `EINVAL`, `ENOTEMPTY` | `lock_rename` takes the ancestry from `d_parent` | From a descriptor or working directory that has moved, it lasts until the call uses the new path. A [placeholder](k16-former-parent.md) in the root would end it. Not built: it must precede the locks, so every rename in a moved directory would get one, and its `..` would stay broken if it moved back. A move after the path walk would still fail. An attempt moved the entry to its true path during the permission check of such a `rename`. The expected failure then passed, but the same call from a subdirectory still gave `EINVAL`, because the kernel sends no request for its moved ancestor. Every `rename` would have to read its whole ancestry, so this was not kept. |
| `rename`: `ENOTDIR`, `EISDIR` | `may_delete` compares the types of two lookups | The second lookup could repeat the first, and give `ESTALE` if that has changed. Not built: it needs the system call of most lookups, and a second race gives the next row. |
| `rename`, `rmdir`: `ESTALE` | After a success, `vfs_rmdir` and `vfs_rename` set `S_DEAD` on the directory that they looked up. `retry_estale` repeats a call once. | A success would make a live directory unusable. Only a lock on the name across the cluster, from the lookup to the request, would avoid both, and no request shows that the kernel has given up in between. |
| `fchmod`, `fchown`, `futimens`, `linkat`: `EPERM` | `setattr_prepare` and `may_linkat` test the cached owner without a request | Each `chown` and `chmod` would have to wait for every mount that has the file open. Not built, and impossible for `O_PATH`. Without `default_permissions` the kernel skips the first test, but also [checks that the mount cannot make](../design/kernel-permissions.md). |
| A lookup in an outage: `EINTR` | `fuse_dentry_revalidate` keeps the entry only for success, `EINTR` and `ENOMEM` | No fix is possible on 6.1 and 6.12. |
