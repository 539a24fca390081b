# K27: a new leader restarts the wait for a dead mount

**Found by** the strict soak, whose writes took up to 3.4 s after one mount's fault.

**Cause.** A new leader knew the registered subscribers, but not their last renewals, and gave each a whole 1.7 s. A dead mount's registration lasted as long as its session, so this also added 1.7 s to a failover many seconds later.

**Fix** (`readlease/registration.go`).

- A leader records when each client's grants in its range end. A transfer carries the remaining durations in `MsgTimeoutNow`, after which that term grants no registered subscription. A split copies them at its apply. They count only in the very next term; any other leader assumes the whole duration.
- A leader deletes the registrations of a client whose grants have all ended. It grants that client nothing meanwhile, the deletion can commit only in that term, and each renewal checks its key in its snapshot. A client that returns registers again.

A strict soak still had writes of up to 3 s, beside a failed transfer. On real processes, one of 516 new leaders lacked its handover. The target's vote requests wait for its disk, but its answer to a heartbeat does not. That answer deposed the former leader, which campaigned at once and won a further term. It now leaves the target the time of one election (`TestFormerLeaderDoesNotCompeteWithItsSuccessor`).

| Rejected, by reasoning | Why |
|---|---|
| The writer waits at most 1.7 s in all | A live subscriber can need longer, and has renewed at the former leader. |
| Transfers wait for the writers | The next write would wait again. |
| Heartbeats of each client to witnesses | A second protocol, for the one case that remains. |

**What remains.** If the leader *fails* before it has deleted the registration, the failover and one whole wait add up. It deletes within 2.2 s of the mount's fault. After a handover in that time, the successor deletes only the registrations of files that are written before they expire.

The strict soak with seed 34 still showed the restart twice at d57a91c, with writes of 2.7 and 3.0 s. No node had failed. Each range had just changed its leader while a wiped node was refilled, and the new leader assumed a whole duration. The cause is unknown: in virtual time, a move of the leader's replica keeps the handover. `TestFailoverDoesNotRestartTheWait` is the expected failure of the first case.

**Cost.** One more key lookup for each renewal, and one commit for each file of a mount that returns after over 1.7 s. Neither was timed.

**Tests.** In virtual time, `TestPlannedChangesOfTheLeaderDoNotRestartTheWait` took up to 3.25 s before and under 1.75 s now, and `TestFailoverAddsNoWaitForAnExpiredSubscriber` 2.4 s before. `TestCachesAreCurrentOrDisabledAcrossHandovers` and `readlease/registration_test.go` check safety.
