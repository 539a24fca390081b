# K8, K18 to K20: what stays open, and why

**Found by** reviews of the kernel's source and of the mount. The sources below are those of Linux 6.12.124. Each has a test that is expected to fail, in `knownbugs_calls_test.go` or `outcome_test.go`.

| ID | Bug | State |
|---|---|---|
| K8 | A transaction commits after a write that the kernel refused or shortened | Fixed where a request arrives: a partly unmapped buffer, or a call that `RLIMIT_FSIZE` shortens, now fails the transaction (`TestTransactionCannotCommitAfterPartlyMappedBuffer`). If `generic_write_checks` or the first `fuse_get_user_pages` fails, the kernel sends nothing, so no fix is possible. |
| K18 | Two mounts both lock a directory | No fix is possible. `fuse_dir_operations` has neither `flock` nor `lock`, so `fs/locks.c` grants the lock without a request. |
| K19 | Only each request is atomic for AIO, io_uring, splices and uninspectable callers | No fix is possible in general: no request is marked as the last, and the arguments can be gone. An uninspectable `writev` ends a request after 256 segments, which the request does not show, so a short vectored append can be interleaved (T5). Ending a long asynchronous append with a short count instead of an error was tried, and `fuse_get_res_by_io` turns that into `EIO`. |
| K20 | False errors without effect under remote changes | No fix is possible. `setattr_prepare`, `may_delete` and `do_renameat2` fail on cached state before any request. |
