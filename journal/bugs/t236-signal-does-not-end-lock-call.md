# T236: in an outage, no signal ends a lock call

**Found by** an independent test. With all nodes stopped, a process in `flock` or `F_SETLKW` exited 23 s after `SIGKILL` or a handled `SIGALRM`.

**Cause.** An attempt ignored the end of its context, so that an interruption could not leave its outcome unknown.

**Fix** (`fs/lock_attempt.go`). A killed caller ends the attempt as a timeout would: the file may hold the lock, and its close releases it. In an outage, any signal ends a blocking request whose owner has no lock on the file. If its commit may have applied, a scheduled release undoes it. Without an outage the attempt still runs to its end, or a periodic signal could starve it on a slow cluster. All four calls of the test's script then ended at once.

**What remains.** Only a fatal signal ends the attempt of an owner that already has a lock on the file, because a release cannot undo a conversion. If a handled signal has come first, that attempt lasts until its timeout.

**Cost.** After `EINTR`, other clients can wait for the lock until the mount's next round of pins after the outage.

**Tests.** `TestInterruptionEndsALockCallInAnOutageAndLeavesNoLock` and `TestAbandonedLockConversionEndsInAnOutageAndIsReleasedByClose`. `TestInterruptionEndsALockConversionInAnOutage` is the expected failure.
