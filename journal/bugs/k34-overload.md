# K34: overload looks like a failure

**Found by** the developers, on saturated machines. **It is partly fixed.**

## False suspicions

[One model for each peer](../design/failure-detection.md) has replaced the fix in this section. The later sections still apply, except that a known overload no longer starts an extension early.

**Cause.** The timeouts of connections, support, elections and commits across ranges were constants. Each false suspicion closed the connections and canceled their calls, which then began again.

**Fix** (`rpc/overload.go`). Failing early helps only if other peers answer. A process times one ping at a time to each peer. Once most peers have each had four round trips of 0.2 s or more, without a fast second between them, those timeouts grow by multiples of that round trip, which counts as at most 4 s. One pause or partition is one round trip, so it changes nothing. Only promises grow, and no lease. A slow dial also no longer uses up the timeout of its handshake.

In virtual time, every message suddenly got a delay. Each cell has one run on 3 nodes and one on 6, with 16 writes, creates and `mkdir` calls each. The later runs on 6 nodes also had relays.

| One-way delay | `EIO` before | After | First write after, s |
|---|---|---|---|
| 0.4 s | 0, 0 | 0, 0 | 9.6, 6.3 |
| 1 s | 16, 16 | 0, 0 | 22.8, 22.8 |
| 0 to 0.8 s | 0, 2 | 0, 0 | 11.7, 10.8 |
| 0 to 1.5 s | 13, 13 | 0, 0 | 20.8, 20.3 |

With a delay of 1 s, the first write at first took 25 s in a fifth of the runs: an idle connection sends no pings, so the election began before the delay was known. Dials and handshakes now count as round trips, and 540 runs took 20 to 23 s.

Three real nodes each ran for 50 ms and were stopped for 0.5 to 1.5 s, in turn, for 40 s. In two runs before, the mounts declared a node unreachable 199 times each, the longest calls took 39 and 30 s, and 0 and 4 gave `EIO`. Afterwards it was 12 and 25 times, 23 and 18 s, and no error.

A tester found that a failure 5 s after an overload stalled writes for 3 s. A slow handshake extends the timeout for 30 s, which a fast pong now ends. That still left 3 to 5 s in virtual time, because a client with few calls sent no ping. It now pings a slow peer until the answers are fast, and 90 such failovers took about 1 s at most (`TestOverloadEndsForAnIdleClient`).

The probe of an unreachable node became its request connection, so heartbeats waited for a second handshake. It now becomes the control connection. Alone, that made 37 of 200 first writes fail, because the election again began before the delay was known. Three round trips instead of four for every timeout fixed that, but took three cuts in a row for an overload (`TestFailedRelayIsReplaced`). Now only the election's timeout uses three, and 1,500 first writes took 18 to 21 s.

After those elections, placement balanced the leaders. Each transfer timed out after 0.5 s, which cost another election. Transfers, pushes of locks and the fetch of a clock now have growing timeouts too. A transfer that succeeded still stalled its range for 4 to 8 s at that delay, so an overloaded leader refuses them.

**Cost.** A real failure during an overload is detected two round trips later. A slow peer gets up to ten pings a second.

**What remains.** The first silences cannot be told from failures, so a sudden overload still costs a reconnection and an election. A one-way delay of 1.5 s exceeds the timeout of a probe, and gives `EIO`. A `mkdir` would take 18 s of its 25 there.

## Grants that end before they arrive

An independent test added 0.3 s to each direction of every link. Six of eight first writes gave `EIO` after 32 s, and so did `open`. The timeouts of delegations were suspected, wrongly: each only selects the ordinary path.

**Cause.** A mount answers once its subscription is valid. At that delay the leader has no lease, so a grant lasts 1.15 s from the start of a request that takes 1.2 s. Formerly the leaders kept changing, and why some calls then succeeded was not traced.

**Fix** (`kvclient/subscription_extension.go`). After three renewals of 0.35 s or more, or one in a known overload, a subscriber stores three times that duration, at most 5 s, in its registration. The leader adds it to each grant, and its successors to their wait. Three fast renewals end it. A grant is used only until 8 s after the session's last heartbeat began, because the key ends with the session. A subscriber that can use none acknowledges changes by its expiry, or its renewals would block the writers for good.

That test's script then had no error in one run each at 0.3, 0.4, 0.5 and 0.7 s. First writes took 7, 14, 16 and 21 s, and to open and read a file took 17 to 65 s. From about 1 s, a heartbeat takes too long for any grant.

Answering without a subscription was rejected by reasoning: page reads, `lseek` and `SETATTR` need one.

**Cost.** A writer waits up to 6.7 s for a mount that fails while it is that slow, or seconds afterwards. For 6.15 s after a failover, instead of 1.15 s, each write scans its file's registrations. That was not timed. A splice beyond the new end of a file [waits for its truncation](t87-slow-truncation-exposes-zeros.md) for as long.

## Delays of a second and more

A proxy delayed every connection of three real nodes and two mounts. No call gave `EIO`. These are seconds, from one run each. A call that "waits" returned only when the delay was removed, after 150 s.

| One-way delay | `mkdir` | Open, write and close | Create with 1 MiB | Open and read | Write to a file that the other mount has open |
|---|---|---|---|---|---|
| 1 s | 28 to 31 | 28 | 41 to 44 | 96 | 8 to 15 |
| 1.4 s | 39 | 39 | 58 to 62 | Waits | Waits |
| 1.4 s, suddenly | 75, then 42 | 73, then 42 | 93 | Waits | Waits |
| 2 s | 58, then waits | 58, then waits | Waits | Waits | Waits |

By calculation, a renewal takes 5.6 s at 1.4 s, which is about the longest grant.

**The wait is now bounded.** `Subscription.Confirm` repeated its request for as long as each grant had ended on arrival. At that delay every request is slow, so the end of any earlier request to the node restarted its timeout. Now only the first four requests with each longer extension are [progress](../design/progress.md). `TestWaitForAGrantFailsIfEachEndsBeforeItArrives` covers it. `long_delay_hangs_calls.py` makes eleven kinds of call, here with one run each:

| One-way delay | Before | After |
|---|---|---|
| 1 s | All succeed, within 81 s | The same |
| 1.4 s | `open`, a truncation and two writes still wait after 325 s | They give `EIO` after 73 to 148 s. The other seven succeed within 62 s. |
| 2 s | Ten give `EIO` after 254 s at most. The cause was not traced. | Not run again |

**They now succeed.** Two limits made every grant useless: the extension of at most 5 s, and the end of the registration with its session, 8 s after a keepalive that itself takes that long. Beyond 5 s, the extension is now 2.5 renewals, up to 20 s. Such a key is marked, stays when its session is removed, and is deleted by the leader after its last grant, as that of a lease proxy is. In one run each at 1.4 and 2 s, all eleven calls succeeded: the writes and the truncation within 24 s, and `open` with a read in 112 and 160 s.

`TestSubscriberKeepsItsCacheWhileRenewalsTakeSeconds` and `TestLongSubscriptionOutlastsItsSessionAndItsLeader` cover it.

**Cost.** A writer waits up to 21.7 s for a mount that fails while its renewals take 8 s. Writes scan their file's registrations for 21 s after a failover, instead of 6 s.

**What remains.** By calculation, those calls fail from a delay of about 4 s. A read-only credential keeps the limit of 5 s, because it must not block writers for longer, so its `open` still fails from 1.4 s. Both need a size cache that works without a subscription. `TestReadOnlySubscriberGetsAGrantWhileRenewalsTakeSeconds` is the expected failure.

## Slow prepares

That is [T233](t233-slow-prepares.md).

## Expiring subscriptions

A registered subscription had no expiry in 30 s at a one-way delay of 0.18 s. In its first second it ends with its leader's lease. These are the expiries of a new one, in two runs:

| Attempt | 0.05 s | 0.07 s | 0.1 s | 0.2 s |
|---|---|---|---|---|
| None | 0, 0 | 7, 7 | 9, 9 | 13, 10 |
| Register after the first slow grant | 0, 0 | 4, 5 | 6, 7 | 12, 13 |
| Also renew 0.35 s before the expiry | 0, 0 | 0, 0 | 8, 8 | 12, 9 |

Neither was kept: they add requests to an overload, for 20 ms of tolerance. At 0.2 s, the round trip to the followers and that to the client exceed the lease of 0.63 s, so every grant has expired on arrival. Registering before the first use would cost each open three commits. An expiry drops cached pages, and gives no wrong answer.

## Strict soaks on a saturated machine

Seeds 33 and 35 ran for 20 minutes at 48617d3, on 8 cores that were 1 to 4% idle in most samples. Other tests shared the disk and the host. They had 6 and 150 calls of 2.0 to 3.5 s.

| Calls | Finding |
|---|---|
| 150 of `mkdir`, `open`, `access`, `stat` and `mknod` | In the examples that were traced, no single request took that long. They queue behind the kernel's lock of a directory, mostly the root. In a traced run on 6 shared cores, `mkdir` and `rmdir` alone held that lock for 42% of the time, because each of their two replications took about 25 ms. A failover holds it for 0.9 s, and the queue then drains slowly. |
| 6 writes, commits and truncations | The three that were traced waited up to 1.6 s for a dead mount, after 0.4 to 1.1 s of staging and commit. |

Of seed 35's calls, 115 fell in five minutes in which the hypervisor took up to 34% of those cores, and 6 in a second in which an unrelated `fdatasync` took 160 ms. Most others had neither. A young mount's CPU profile showed no dominant cost.

Later runs of both seeds had 7 such calls each, of up to 2.3 s. They had two causes beside the load: [old mounts collected garbage without pause](t111-old-mounts-collect-garbage.md), and [lookups scanned `/proc` under that lock](t112-lookups-scan-proc.md).

Two tests of buffered reads gave `EIO` in an emulated Linux 6.1 guest on an overloaded host. That was not reproduced. Late grants would explain it, and so would two timeouts that are still fixed: `pageReadCycleDelay` and `kernelTimeout`.

## Tests

`TestOverloadedClusterServesWrites` gave `EIO` before. The rest of `fs/overload_test.go` covers extensions: `TestNextLeadersWaitForAnExtendedSubscription` finds a stale cache if a successor ignores them. `TestFastPongEndsTheTimeoutOfASlowHandshake` failed before. `TestTimeoutGrowsOnlyWhileMostPeersStallRepeatedly` and `TestOverloadExtendsTheEpochButNoGrant` cover the limits. `TestNewSubscriptionOutlastsAnOverload` is an expected failure.
