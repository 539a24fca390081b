# T455: writes fail on an overloaded machine

**Found by** a [handoff with 60 nodes and 300 mounts](../design/where-the-time-goes.md#60-nodes-and-300-mounts-did-not-finish) on 32 cores, which did not finish in 240 s. Two writes gave `EIO`. **The causes of the failed writes are fixed. The slowness is not.**

## It is no regression

Twelve nodes and 50 mounts ran on two cores, and each mount handed off 16 MiB. Both builds of a pair ran at the same time for 100 s, on a busy machine. No worker finished in any run.

| Data on | Build | Failed calls | Suspicions | Placement actions | Written, MB |
|---|---|---|---|---|---|
| A saturated disk | 30da106c | 0 | 795 | 160 | 715 |
| | c42a2827 | 0 | 659 | 159 | 579 |
| tmpfs | 30da106c | 1 | 1,789 | 92 | 143 |
| | c42a2827 | 0 | 1,379 | 36 | 138 |

**The idle cluster needs about the whole machine.** On four cores it used 2.2: 9% of a core for each node, and 2.3% for each mount. Most of that is wakeups. A mount has two timers of 20 ms and one of 25 ms for its guard and its mappings, and a node has heartbeats for each peer. By extrapolation, 60 nodes and 300 mounts need at least 12 cores, of the 19 that the host left. Nine of the 60 nodes drew 80% of the suspicions. Those that the slow requests name served the sessions and the inodes, and probably got no larger share of the processors than an idle process.

**A wrong trail.** On tmpfs, the preallocation of a segment zeroes 256 MiB under the allocator's lock. That takes 0.17 s of processor time, so payloads waited 20 s on average at the starved nodes. Those rows therefore overstate the collapse.

## The failed writes

| Cause | Evidence | Fix |
|---|---|---|
| A sliding timeout compared its new deadline with a later reading of the clock. A process that lost the processor for 100 ms between them timed out. | One write failed with a timeout after 15 s instead of 25. By reading, only the health check of a replicated piece can do that. | `clock.WithSlidingTimeout` reads the clock first. That also covers the five other timeouts that poll. |
| A call's extension used the delay and the reachability at the instant of the expiry. An overloaded node has no delay after a fast second, and is often suspected. | The other write failed after 28 s on a range whose members alternated between those states. | The extension uses the highest delay of the last 25 s, and only failed members count against the majority. |
| The staging of a large write had no extension. | The failed call of 30da106c above | It has that of a read, and shares it with the call that waits for it. |

In one further pair on tmpfs, c42a2827 failed one write in its staging, and the first form of the fix none. They wrote 206 and 268 MB, with 1,421 and 1,400 suspicions. A review found that this form kept its highest delay for as long as any delay lasted (`TestPeakDelayFallsDuringAMilderOverload`).

**Cost.** For 25 s after an overload, a call to a range that answers but commits nothing fails up to 48 delays later. If the range loses its majority then, a call can fail later by the time until those nodes count as failed.

**Tests.** `TestSlidingTimeoutOutlastsADelayAfterGetDeadline`, and the three of `fs/intermittent_overload_test.go`. Each fails without its fix.

## What remains

- A node that stalls for 1 s and then answers fast for 1 s is suspected each time, because a real failure must be [detected within 2 s](../design/failure-detection.md#the-end-of-a-delay-t220). `TestRegularStallsCauseNoRepeatedSuspicions` is the expected failure. A range that elects no leader for 25 s and 48 delays still fails its calls.
- Placement keeps balancing leaders, and 378 of its transfers timed out in the large run. That is not the cause: one small run had 18 actions in 45 s and was as slow. Not tried: pausing the balance while transfers to several nodes fail.
- Not tried: stopping the timers of a mount that has no mapping and no cached page.
- The run with 60 nodes was not repeated.
