# K3: a rollback was taken for another thread's `ftruncate`

**Found by** a review of [the first fix](k3-rollback-truncates-appends.md).

**Cause.** After any read of the length of `security.capability`, the next truncation of unknown origin counted as a call of the program. The mount also compared the wrong user ID, that of the new owner, which is 0. So root's read vouched for every user's rollback, and another user's `ftruncate` to an outdated cached size always gave `ESTALE`.

**Fix.** Before it answers that read, the mount raises the cached size to the file's, under the inode lock. Only a truncation to a size that has not been cached since is then a call of the program. Any other succeeds only if the file has that size.

A mount without handles could not take the lock, so a rollback that the kernel had queued before the raise still passed. It now takes it through [an alias](t52-write-refused-after-fstat.md). If that fails too, a truncation to the former size gives `ESTALE` for 1 s.

An independent test found two faults of these fixes in plain use:

- `fallocate` after `ftruncate` took 1 s, because the raise waited for the lock that its caller held. An exact cached size now needs none (`TestCapabilityProbeAtExactSizeNeedsNoRefresh`).
- After `fallocate`, the kernel omits the read, so `ftruncate` to a size of the last second gave `ESTALE`. Sizes from before the previous SETATTR no longer count (`TestUninspectableCallerTruncatesToEarlierSizeAfterFallocate`).

**Cost.** The kernel also makes that read under the inode lock. If an uninspectable caller's file is open for writing and has grown elsewhere, its `fchown` and `fallocate` take 253 ms. Its `ftruncate` to the cached size gives `ESTALE` if the file has shrunk elsewhere, or grows during the call.

**Tests.** `TestRollbackAfterCapabilityProbeTruncatesNothing`, `TestRollbackThatProbeOvertakesTruncatesNothing`, `TestUninspectableUserTruncatesToOutdatedCachedSize`, `TestRollbackOnUnprivilegedMountTruncatesNothing`.
