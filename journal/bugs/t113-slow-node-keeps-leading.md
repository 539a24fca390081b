# T113: a node with a slow link keeps its ranges

**Found by** an independent test of the core, which reported calls of 9 to 19 s with one node limited to 100 to 200 kB/s, or delayed by 0.2 s.

**Cause.** A node gave up its leadership for a slow disk or a wrong clock, and lost it after a silence. A slow link is none of those, because heartbeats still arrive.

**Fix** (`replication/link_probe.go`, `support/slow_link.go`). Twice a second, a node times a call to up to three random peers and takes the median. The call shares the connection of the log messages, because heartbeats and pings bypass that queue. Heartbeats carry the slowest of the last four results. A node avoids leadership if the fastest of its own four takes 0.2 s, and eight times as long as that figure of a majority.

- An overload moves nothing: one slow probe of the peers outweighs four of the node.
- The link would look fast once its ranges had left. So after a round trip of 50 ms, probes carry 32 KiB each way, and soon follow only every 5 s. The state also lasts for 30 s after the last evidence.
- It ends early if most nodes would otherwise avoid leadership, so that a drained node or one with a slow disk has a successor.
- A transfer waits 10 s longer for its target's log, because the entries are queued on that link.

Three real nodes and two mounts served 16 threads that wrote and read files of 16 KiB. Each cell is one run of 70 s on a shared machine.

| One node's link | Longest call before, s | `EIO` before | Longest call after, s | ... of those that began after 10 s |
|---|---|---|---|---|
| 0.2 s each way | 7.3 | 0 | 3.6 | 0.04 |
| 100 kB/s | 50 | 11 | 1.5 | 0.07 |
| 200 kB/s | not run | | 14.6 | 0.09 |

In the run at 100 kB/s, the node recognized its slow link only after 17 s, so the fix does not explain the short first calls.

**Cost.** Each node makes up to six small calls a second, also while idle. From a round trip of 50 ms, it sends and receives up to 20 kB/s of padding.

**What remains.** The calls in progress still wait for the detection and the transfer. By reasoning, a link that passes the padded probe, and is slow only under a leader's load, gets its ranges back after 30 s and gives them up again. `status` does not report the state; the log and `nereid_link_slow` do.

**Tests.** `TestLeaderWithASlowLinkStallsNoWrite` fails without the fix, and also requires 90 s without oscillation. `TestOverloadOfAllNodesMovesNoLeadership` and `slow_link_test.go` check the limits. `TestIdleRangesSendAndWriteNothing` now counts the probes separately. `TestLinkThatBecomesSlowStallsNoWrite` is the expected failure of the first calls. No test fails without the longer wait of a transfer.

## Later changes

**The stall grew with the bytes in flight.** Requests that were queued for the former leader were all transmitted before it refused them. A waiting request now follows the cached route, which the first refusal corrects (`kvclient/request_queue.go`). In virtual time, 1.5 MiB of writes at 100 kB/s took 16.0 s before and 6.3 s now, the same as 0.5 MiB (`TestRequestsQueuedOnASlowLinkFollowTheLeadership`).

**The ranges returned every 30 s.** The hold now doubles with each recurrence, up to an hour (`TestHoldDoublesForALinkThatIsSlowWheneverItsNodeLeads`). Probes that have waited behind other work [no longer count](../design/failure-detection.md).

**Still open.** Those 6.3 s are mostly four probes that time out after 1 s each. By calculation, even four probes of 0.2 s, the end of the lent leases and the redirection exceed 2 s, and they would take any congestion of 0.8 s for a faulty link. That was not tried.

## Under load

One link at 8 Mbit/s, with small streams and large writes, still gave `EIO`. The causes came from the slow-request logs, a log of each probe and append, and the socket queues of `ss`.

| Cause | Evidence | Fix |
|---|---|---|
| The node detected its link and still led. A transfer waited for its target's acknowledgement, which was queued behind that target's own appends. | Proposals took 40 s at a node with `nereid_link_slow` 1. | Acknowledgements use the control connection. A transfer that times out on a slow link steps down; the extra wait of 10 s is gone. In virtual time, 40.4 s became under 8 s. |
| Throughput excused a probe. Its average outlasted the slowdown, and counted responses when they were queued. | Detection took 6 to 10 s, and now about 4 s. | Only scheduler delay excuses a probe. |
| Raft repeated a probe of up to 1 MiB at each heartbeat response. | 4.6 MB were sent for an entry of 0.5 MB. | A repeated probe is empty. |
| Sessions and new leaders waited behind the appends of other ranges. The planner's transfers to that node each cost an election. | One connection drained at 70 kB/s with over 1 MB queued. | During a backlog, small appends use a second connection, and transfers to the node are refused (`backlog.go`). |
| Responses to canceled calls were still sent. | 31.5 MB in a test; now under 10. | They leave the queue. |
| A timeout restarted only for the client's own requests. | `EIO` after 25 s behind replication, a revocation, a snapshot, a prober, a mutex or one upload. | A server reports the progress of each call (`rpc/queue_progress.go`), and a call that waits for another shares its progress (`clock.BeginCallWait`). |

Each figure is one fault period of about 50 s on a shared machine. A row includes those above it.

| Build | 7 nodes: errors, longest call | 3 nodes, a second one killed: errors |
|---|---|---|
| Before | 11, 42.6 s | 32 |
| Empty probes; a slow commit is progress | 1, 54.6 s | 3 |
| Step-down, acknowledgements, detection | 0, 7.9 s | 32 |
| A slow acknowledgement is progress | | 15, 7, 27, 7 |
| Backlog rules, probers and mutexes | 9 nodes: 0, 7.9 s | 0, 7 |
| Snapshots and uploads | | 0, 0, 0 |

**Wrong guesses.** `LinkMonitor` was only late. Counting commits as progress failed, because a follower that catches up commits nothing for 40 s. `outlierFactor` needed no change.

**Rejected.** Suspending the timeout of every request at a reachable node: a request that waits for a lock of an unavailable range would never fail.

**What remains.** With 3 nodes, the longest calls last the whole period, because TCP shares the link among some 20 connections and most carry bulk bytes. A stuck request in a range with slow commits fails only after those end. An append of 1 MiB must arrive within the timeout, which needs 42 kB/s on its connection. The delay of 0.2 s was tested only in virtual time.

## A busy link is not a slow one

Two defects followed from those changes. `TestRequestsQueuedOnASlowLinkFollowTheLeadership` exceeded its 7 s in 8 of 640 runs, because four probe timeouts of 1 s left no margin. And a healthy node that alone filled its link lost its leadership.

| Change | Effect by itself, in virtual time |
|---|---|
| A probe times out after 0.5 s while the peers are fast. A longer wait cannot change the comparison. | Detection takes 3.0 s instead of 4.7 s. The test's writes take 4.0 s, and 4.9 s in the worst of 2,000 runs. But a general overload moved leadership in 38 of 300 runs. |
| A peer counts as fast only if it sent its report 1 s after the start of the series, as its echo shows, and its last probe had a result. | A general overload moved none in 600 runs. The long timeout had hidden that the reports were outdated. |
| A probe is excused if the node's sockets transferred 4 MiB/s during that probe. | `TestQueueingDoesNotMakeALinkSlow` passes again. Neither earlier load nor queued responses count, which were the defects of the first exemption. But a latency of 0.2 s went undetected in 298 of 300 runs: 32 writers of 16 KiB reach that throughput. |
| On a busy link, the round trip of the heartbeats replaces that of the probe. | That latency is detected again. Heartbeats bypass the queue, but not the latency. |

With all four, the writes took 4.0 s in each of 2,000 runs. Seven real nodes with one link at 8 Mbit/s gave no error in two fault periods, and a longest call of 6.4 s.

**What remains.** By reasoning, a link that is slow in one direction only is not detected while the other direction carries 4 MiB/s and heartbeats pass. A healthy link behind a shared FIFO queue of over 0.3 s delays heartbeats too, and counts as slow.
