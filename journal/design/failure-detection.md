# Slow is not dead

**Problem.** On 114 storage machines, 215 of 266 writers got `EIO` while every range had a majority. Timeouts grew only if *most* peers were slow, but 21 nodes drew 75% of the suspicions. Each suspicion closed every connection, any change of a peer reset the election backoff, each call retried 20 to 40 times a second, and CPU delay counted as a slow disk. All four answer load with more load.

**Decision.** A peer's first long round trip cannot be told from its failure, so false suspicions are inevitable. They must be cheap, and must not repeat. `net/detector` has the model, and the [architecture](../../docs/architecture.md#leases-and-failure-detection) its rules.

## What each change gained

`overload_fails_large_writes.py --bottleneck cpu`: 256 writers of 8 MiB, 7 nodes with 0.4 cores and 5 with 0.1. Each row is **one run** on a shared machine, and includes the rows above it. Suspicions are those that nodes logged. Elections include transfers. A drain is a node that gave up its leadership.

| Change | Failed writes | Suspicions | Failover campaigns | Elections won | Drains | Handshakes | Misrouted requests | Route fetches |
|---|---|---|---|---|---|---|---|---|
| None (c351041) | 234 | 101 | 4,924 | 314 | 6 | no metric | 83,808 | 24,407 |
| Delay for each peer; suspicions keep connections | 91 | 60 | 1,210 | 308 | 8 | 11,057 | 22,282 | 9,684 |
| Election backoff; ticks yield to readers | 12 | 30 | 875 | 233 | 11 | 8,928 | 5,319 | 5,640 |
| Receiver credits | 0 | 11 | 283 | 448 | 17 | 4,764 | 1,498 | 2,481 |
| One prober for each range | 0 | 14 | 156 | 369 | 9 | 4,935 | 2,145 | 2,441 |
| Service times, limited transfers, and stripe relocation | 0 | 10 | 104 | 60 | 0 | 4,557 | 251 | 1,520 |

The prober gained nothing measurable here, because few ranges were still leaderless. In virtual time, 100 calls on an unavailable range sent 33,370 requests in 10 s before, and at most 60 now. The last row does not separate its changes.

## The delay

It is the second longest of the last 12 round trips of 0.2 s or more, where overlapping ones count once. A smoothed mean and variance, as in TCP, was rejected by reasoning: one pause of 8 s would postpone the detection of the next failure by seconds. For the same reason each round trip can raise the delay only to 0.4 s plus twice its value.

**Cost.** A node that has stalled twice, with less than 1 s between, is suspected after 1.4 s instead of 0.6 s. After a third stall it is up to 3 s, until the node has answered fast for 1 s.

## The end of a delay (T220)

A delay first lasted for 4 s of fast answers. Outages 1.5 s apart then added up, and the next failure was detected after 2.3 s. Now a delay ends 1 s after the last slow round trip, if a fast one has followed, and that detection takes at most 0.7 s. Bytes without a timed round trip still need 4 s, because a link with a high latency delivers bytes steadily too.

The same overload, in the order of the runs, on a shared machine with a load average of 30 to 85:

| Delay ends after | Failed writes | Suspicions | Failover campaigns | Elections won | Bytes per byte | Expired sessions |
|---|---|---|---|---|---|---|
| 4 s | 0 | 22 | 669 | 209 | 2.58 | 0 |
| 1 s | 0 | 22 | 586 | 155 | 2.25 | 2 |
| 1 s | 0 | 17 | 348 | 163 | 2.00 | 0 |
| 4 s | 0 | 6 | 21 | 12 | 1.56 | 0 |
| 1 s | 0 | 29 | 362 | 130 | 2.27 | 0 |
| 4 s | 0 | 6 | 106 | 44 | 1.68 | 0 |

No write fails, but the medians of suspicions and campaigns are over three times as high. A starved node that answers fast for a second and then stalls looks like one with separate outages, so the promise of 2 s was given priority. Not tried: keeping the samples for 4 s after the delay has ended, so that one slow round trip restores it.

## Sessions and call timeouts (K34)

Under CPU quotas, 11 of 13 expired sessions belonged to clients that had exited: `Close` gave up after 2 s. It now waits while a majority is reachable. Heartbeats took up to 18 s too, so a late client also sends keepalives (`fs/session_keepalive.go`), and a call's timeout grows by 48 delays of its range.

| Code | Failed writes | Expired sessions | Bytes per byte | MiB/s |
|---|---|---|---|---|
| Before | 0, 8 | 12, 4 | 1.85, 1.74 | 24, 29 |
| After | 0 | 0 | 2.72 | 43 |
| With the next section | 0, 0 | 0, 0 | 3.18, 2.79 | 35, 28 |

**The rise of the bytes per byte is unexplained.** The later runs include other changes, on a shared machine. With messages of 0.7 s and 1 s, two mounts had no error; at 1 s, writes had failed and reads had hung. At 1.4 s both still happened. The suspected cause of the hang is that every subscription grant expires on its way.

## Giving up a failed member early

| Stall of a coded write, in virtual time | Before | After |
|---|---|---|
| A slow member is isolated | 3.05 s | 1.2 s |
| A saturated member is killed | 3.85 s | 0.05 s |
| A saturated member is isolated | 7.1 s | 1.55 s |

A refused connection ends the wait at once. A transfer that waits for a credit pings after 0.4 s instead of 2 s. A member without a byte for 1.1 s is given up, under general overload only within the hedge budget; without a budget, the write still waits up to 5 s longer. The election that replaces a slow leader is unchanged.

## What failed

- **Forgetting the delay after 4 s without a slow sample.** At a one-way latency of 2 s, connections failed before the next sample, so the delay never grew and no leader was elected. Only a fast round trip now ends it (`TestRangeWithASlowMajorityKeepsItsLeader`).
- **Extending subscriptions as soon as their range has a delay.** A reader that was isolated repeatedly got extensions, and writers waited up to 6.6 s for it (`TestCachesAreCurrentOrDisabledAcrossHandovers`). The delay now affects no lease. At a latency of 0.7 s, opening and reading a file takes 66 s instead of 63 s.
- **Counting ticks was not enough.** Starved servers closed 33 connections of clients that had "sent nothing" for 3 s. The suspected cause is that Go runs timers before goroutines that the network has woken. Each tick now yields first, and the next four runs had none.
- **Sliding only the innermost timeout.** The overload soak had 7 errors, all in calls that waited for a checkpoint. Each layer of a call has its own timeout, so a wait now restarts all of them (`clock.WithCallTimeout`). The next run, which included other changes too, had no error in 176,474 calls.
- **Subtracting bytes divided by a least throughput** from a probe hid a link with a latency of 0.2 s under light load. Time now counts as queueing only while the node serves 2 MiB/s (20 MiB/s for its disk), or its scheduler delay is 5 ms.

## Rejected, by reasoning

| Option | Why |
|---|---|
| Keep every call through a suspicion | A call to a dead leader must move within 2 s. Only transfers stay. |
| Test a suspected peer with a handshake | Every client would add one to its load. A bare dial needs only its kernel. |
| Back off by pre-votes | A follower that is cut off from the leader would be slow to replace it later. Pre-votes abort no election. |
| Use a waiting call as the probe | The leader may hold that call for a lock, and all others would wait too. |

## Limits

- A connection opens only if each step of its handshake takes under 5 s, and all of them under 10 s. Elections were tested up to round trips of 5 s.
- A path that completes dials but drops data gets its relay after 5 s. Followers forward requests meanwhile.
- A faulty disk or link goes unnoticed while its node's processor is saturated, until it stalls.
- A request restarts its timeout when an earlier request *of its own client* completes. One that waits alone for 25 s behind other clients still fails, unless it waits for a credit.

## Suspicions under general overload

A new client has no delay for any node, so it suspected each node that lacked processor time, and sent its chunk again: 1,367 of 1,447 abandoned attempts. Each row is one run of `--bottleneck cpu` and includes the rows above it. The load average was 60 to 180, so the last three do not differ beyond noise. No write failed.

| Change | Bytes per byte | Abandoned attempts |
|---|---|---|
| None | 2.58 | 1,447 |
| A suspected member is awaited, and its range stays usable | 1.70 | 130 |
| A saturation counts for a minute, and a late write fetches the gossiped pressure | 1.61 | 94 |
| A range without a leader is awaited for 5 s | 1.61 | 104 |
| It is awaited for half of the call's timeout | 1.71 | 175 |

The bound of 1.6 is missed. In the last run, 165 attempts were abandoned by clients that knew of no general overload, most of them within the first 4 s, before pressure had spread. Not tried: counting the client's own slow round trips as evidence. Counting suspected nodes was rejected, because the failure of a rack would then stall writes for 5 s.

## A revoked holder in a queue

The overload soak had two `EIO` while waiting for the end of a delegation. In virtual time, a holder whose checkpoint waited for memory asked for the outcome of its revocation only afterwards. That wait did not count as progress. Once it did, the write still failed, because outcomes expire after 40 s. The holder now settles a delegation whose log has failed beside its commit, and cancels the commit only once the outcome exists (`TestRevocationEndsAHolderWhoseCheckpointIsQueued`). Canceling at the log's failure was rejected: without two of the log's nodes, only the holder can commit the records.
