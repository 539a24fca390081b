# K38: an uninspectable caller's change committed after a remote `chmod`

**Found by** a review of the mount.

**Cause.** A request lacks the caller's supplementary groups and capabilities. If the mount could not read them, it trusted the kernel's check, although that had used an earlier mode.

**Fix.** Where a check depends on them, the transaction requires the state that the kernel has checked, and otherwise gives `ESTALE`, on which the kernel checks and calls again. A directory is checked under its lock (`may_create`, `may_delete`), so that state is among those reported since the previous change of its entries. If they agree in the bits that matter, it need not be known which one the caller saw.

**What remains.** `truncate`, `setxattr`, `bind` and `O_TMPFILE` require only the state that was reported last. The `chmod` passes unnoticed if yet another caller's `stat` reports it between their check and their request. The kernel does not repeat `fsetxattr` and `bind`, and checks the other two without a lock, so the stricter rule would fail them after every remote `chmod`. On a local filesystem, `vfs_truncate` and `vfs_tmpfile` have the same race with a `chmod`.

**A failed attempt** applied the stricter rule to `setxattr`. The expected failure then passed, but a group member's first `fsetxattr` after a remote `chmod g+w` gave `ESTALE` without any race. Its requests are those of the race with a `stat` of the same user: an old mode, a new mode, and the change. To tell them apart, the mount would have to take the inode lock after each reply with attributes.

**Cost.** After a remote change of a directory's permissions, the first such call in it runs twice.

**Tests.** `TestChangeOfUninspectableCallerRespectsChmodAfterKernelCheck`. `TestXattrOfUninspectableCallerRespectsReportedChmod` is the expected failure.
