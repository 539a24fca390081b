# K27: a new leader restarts the wait for a dead mount

**Found by** the strict soak, whose writes took up to 3.4 s after one mount's fault.

**Cause.** A new leader knew the registered subscribers, but not their last renewals, and gave each a whole 1.7 s. A dead mount's registration lasted as long as its session, so this also added 1.7 s to a failover many seconds later.

**Fix** (`readlease/registration.go`).

- A leader records when each client's grants in its range end. A transfer carries the remaining durations in `MsgTimeoutNow`, after which that term grants no registered subscription. A split copies them at its apply. They count only in the very next term; any other leader assumes the whole duration.
- A leader deletes the registrations of a client whose grants have all ended. It grants that client nothing meanwhile, the deletion can commit only in that term, and each renewal checks its key in its snapshot. A client that returns registers again.

A strict soak still had writes of up to 3 s, beside a failed transfer. On real processes, one of 516 new leaders lacked its handover. The target's vote requests wait for its disk, but its answer to a heartbeat does not. That answer deposed the former leader, which campaigned at once and won a further term. It now leaves the target the time of one election (`TestFormerLeaderDoesNotCompeteWithItsSuccessor`).

That was the restart during rebalancing. Two later soaks, with 33 faults of mounts and thousands of transfers, had 514 waits of over 1 s, and none of over 1.78 s.

A leader that *fails* hands nothing over. A subscription now ends at most 1.15 s after the lease that its leader can lend, and no successor is elected during that lease. So the successor waits only 1.15 s. With a leader and a mount stopped together, eight real writes took 2.35 to 2.54 s before, and 1.82 to 1.97 s now.

**What remained.** If the leader failed 0.5 or 1.4 s *after* the mount, a write took 2.4 or 3.3 s in virtual time, formerly 3.0 or 3.9 s. No protocol keeps 2 s for two failures: the second can come just before the wait ends, and a failover takes 0.75 s.

| Rejected, by reasoning | Why |
|---|---|
| The writer waits at most 1.7 s in all | A live subscriber can need longer, and has renewed at the former leader. |
| Transfers wait for the writers | The next write would wait again. |
| A quorum witnesses each renewal | It would lower the worst case to 2.5 s. But a late message could arrive after the successor has asked, so the witnesses must answer first. That doubles a renewal's round trips, which worsens [K34](k34-overload.md). |

**Cost.** One more key lookup for each renewal, and one commit for each file of a mount that returns after over 1.7 s. Neither was timed. A grant now lasts 1.58 to 1.7 s, so an idle file is renewed every 0.375 s instead of 0.5 s. It lasts 1.15 s while the leader lends no lease, as before a transfer or in an overload. At a one-way delay of 0.2 s, that gave 2 expiries in 30 s instead of none.

**Tests.** In virtual time, `TestPlannedChangesOfTheLeaderDoNotRestartTheWait` took up to 3.25 s before and under 1.75 s now, and `TestFailoverAddsNoWaitForAnExpiredSubscriber` 2.4 s before. `TestCachesAreCurrentOrDisabledAcrossHandovers` and `readlease/registration_test.go` check safety. `TestFailedMachineOfLeaderAndSubscriberStallsUnderTwoSeconds` took 2.5 s before, and finds a stale cache if only the wait is shortened.

## Suspensions

Witnessing every renewal is needless: only a *missed* one matters, and only while a writer waits. The leader then **suspends** that registration. It grants it nothing more, and commits the remaining duration of its grants into the key. A successor counts that duration from its own apply of the key (`readlease/apply_history.go`), because commit timestamps follow wall clocks. A client that returns finds its key suspended, and registers again.

A renewal is overdue after 50 ms, plus four times the lateness of the previous one, plus the extension. A wrong suspension costs two small commits.

| The leader fails after the mount by | A write took before | Now at most |
|---|---|---|
| 0.5 s | 2.4 s | 2 s |
| 1.4 s | 3.3 s | 2.4 s |

A leader that fails before the first missed renewal, within 0.5 s, still hands nothing over. By calculation, the worst case is about 2.5 s at both ends, as with witnesses, instead of 3.6 s.

**Tests.** `TestFailoverDoesNotRestartTheWait` fails without suspensions at 0.5, 1 and 1.4 s. `TestNextLeaderWaitsForASubscriberThatHasReturnedFromASuspension` checks safety.
