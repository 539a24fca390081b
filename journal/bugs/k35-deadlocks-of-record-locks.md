# K35: deadlocks of POSIX locks gave no `EDEADLK`

**Found by** a review of the mount.

**Cause.** The kernel leaves FUSE locks to the mount, and nothing recorded who waits for whom.

**Fix** (`fs/deadlock.go`). A call that has waited for 125 ms, and whose process holds a lock, stores a wait record in its session's group. It searches the lock tables and the older records for a cycle, at intervals of up to 2 s. Only the youngest wait of a cycle can find it.

A record proves nothing by itself: its call may have been interrupted in an outage, or its mount may be dead. So the searcher deletes the cycle's records in a transaction that confirms the tables. A call that still waits stores its record again. Only if the same cycle returns does the call fail.

| Option | Verdict |
|---|---|
| Check when the call begins to wait, as Linux does | Not built. Every contended lock would cost a commit, and a stale record would give a false `EDEADLK`. |
| Records that expire | Not built. They need constant writes, and are stale until then. |

**A second fix** covers three cases that the first missed:

- A signal restarted the call and its search. A call that returns within 125 ms with the same arguments now continues the search, and keeps its record. Only a call in progress searches or stores. Signals every 4 ms still canceled each search, so a call now finishes one that is due, for up to 125 ms.
- 32-bit programs use other call numbers. The command alone now decides.
- `fuse_lk_fill` sends the same request for an OFD lock, whose cycles are no deadlocks, and an uninspectable caller's command is unknown. But an owner with a lock through another description is a process.

**What remains.** An uninspectable caller that uses one description. `fuse_lock_owner_id` encrypts the owner, so its lock requests equal those for OFD locks.

**Cost.** Each `F_SETLKW` reads its caller's system call. A waiter that holds a lock makes two commits, and three or more reads every 2 s.

**Tests.** `TestDeadlockOfRecordLocksIsDetected`, `TestOneWaitOfEachDeadlockFails`, `TestRecordOfEndedWaitCausesNoDeadlock`, `TestAbandonedWaitCausesNoDeadlock`, `TestChainOfWaitsIsNoDeadlock`, `TestDeadlockOfFrequentlyInterruptedWaitsIsDetected`, `TestDeadlockOf32BitProgramsIsDetected`, `TestDeadlockOfUninspectableCallersWithTwoDescriptionsIsDetected`. `TestDeadlockOfUninspectableCallersIsDetected` is the expected failure.
