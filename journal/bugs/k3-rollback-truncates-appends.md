# K3: a failed asynchronous write truncated other mounts' appends

**Found by** a review of the kernel's source, and shown by an independent test of calls.

**Cause.** After a failed asynchronous write past its cached size, `fuse_direct_IO` calls `fuse_do_truncate` with that size. An unmapped buffer causes that without any WRITE. The SETATTR equals that of `ftruncate` (`update_mtime` in `fs/fuse/dir.c` omits the time from both), so the mount served it if it could not inspect the caller.

**Fix.** A rollback always names the cached size, which the mount now reads from the kernel, and raises only under the inode lock for `O_APPEND` writers too. A truncation of unknown origin to that size changes no byte: it succeeds if the file has that size, and otherwise gives `ESTALE`.

That alone failed the `ftruncate(fd, 0)` of a log that was empty at its open. But `do_truncate` first reads the length of `security.capability`, and a rollback does not. A SETATTR that directly follows that request from the same user, on a descriptor without a failed write, is a call of the program.

An independent test lost appends to a rollback whose size a raise had just replaced. Every recent size now counts, and after a failed write every size that the kernel can have cached (`TestRollbackToReplacedSizeTruncatesNothing`).

A rollback between those two requests of another thread still passed, until [a second fix](k3-rollback-after-probe.md).

**Cost.** `ftruncate` of an uninspectable caller to an outdated cached size can give `ESTALE` beside other writes, or directly after `fallocate` or a failed write. A retry after `fstat` succeeds. A raise of the cached size of an `O_APPEND` writer costs a call of the mount on itself.

**Test.** `TestRollbackOfUninspectableCallerTruncatesNothing`.
