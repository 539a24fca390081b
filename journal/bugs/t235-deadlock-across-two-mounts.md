# T235: a deadlock of processes that each use two mounts gives no `EDEADLK`

**Open.** Found by an independent test. Two processes each opened one file through each of two mounts, locked one and waited for the other. Both still waited after 30 s. With one mount for each process, `EDEADLK` came after 0.9 s.

**Cause,** as the tester read it. An owner is a session and an owner ID of one FUSE connection, so such a process is two unrelated owners. `waitForDeadlock` (`fs/deadlock.go`) stores no record for the waiting one, which holds no lock.

**No fix has been tried.** Candidates: identify a process across mounts by the boot ID, its PID namespace, its PID and its start time.

**Expected failure.** `deadlock_across_two_mounts.py`.
