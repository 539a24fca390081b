# U50: a closed file is still locked for another mount

**Found by** an independent test. h5py failed 7 of 300 opens that directly followed a `close` on another mount, for up to 24 ms. HDF5 takes `flock(LOCK_NB)` at each open, and releases it only by `close`.

**Cause.** The kernel sends `FUSE_RELEASE` asynchronously, so its unlock races with the next lock. `FUSE_FLUSH` is synchronous, but does not say whether the descriptor is the last.

**Fix** (`fs/lock_close.go`, `fs/mount/closinglocks.go`). Each `FLUSH` of a description with an `flock` or OFD lock commits a mark beside that lock before it returns. The release removes both. If none comes, the mount removes the mark 100 ms after the thread has left its `close`, `execve` or exit. A nonblocking request or `F_GETLK` whose conflicts all have marks waits until those marks have gone, and then looks once more. Later marks overlap its call, so they cannot starve it.

The mark is an entry of the lock table with a new type, and covers no byte. Existing tables need no migration.

**Rejected by reasoning.**

- Asking the holder's mount before each refusal. Every poll of a held lock would cost two commits, and each holder a watch.
- Reading the caller's system call during the `FLUSH`. In `execve` that read waits for the lock that the caller holds.

**Results.** `closed_file_refuses_flock.py`, which delays the closing mount's connections by 50 ms, gave `EAGAIN` for 0 of 20 files. The tester's script gave it in 0 of 3,000 opens, and `flock -n FILE true` on alternating mounts in 0 of 400 runs, against 1 before.

**Cost.** One more commit for the last `close` of a locked file, and two for any other, such as that of a child's `execve`. Directly after such a one, a refusal took 113 ms instead of 1 ms. If the mount dies with a mark, each refusal takes 5 s until its session ends.

**What remains.** The former race, if the last reference is a mapping or an asynchronous call instead of a descriptor, if the `RELEASE` takes over 100 ms to reach its handler, or if the release takes over 5 s.

**Tests.** `TestLockOfClosedFileRefusesNoRequest`, `TestChildOfLockHolderExecutesAndKeepsTheLock` and `TestAnnouncedClose*`. The expected failures are `TestLockOfClosedFileRefusesNoRequestBeforeLateRelease` and `TestLockOfUnmappedFileRefusesNoRequest`.
