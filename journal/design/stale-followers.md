# Why the handoff was slow on a used cluster

## Problem

One worker handed off 0.22 to 0.23 GB/s on a fresh cluster, and 0.042 to 0.073 (six runs) after the other benchmark cases.
The suspects were placement's moves and the disk's slow periods.

## Evidence

On an idle 32-core machine with 6 nodes and 4 mounts (2d8ef58), for one handoff of 512 MiB:

| | Fresh | Used |
|---|---|---|
| `fio` next to the handoff, GB/s | 3.1 to 3.2 | 2.6 to 4.0 |
| Disk writes, GB | 1.9 | 2.4 to 2.7 |
| Disk reads, GB | 0.6 | 1.1 to 1.4 |
| Replica moves before it | 0 | 207 or more |

The disk was not slow. The extra reads were mostly pulls. Only followers move, so the leader kept accepting a client's
requests, and nothing told the client that its list of followers was stale. It sent copies to the former followers, and
the new ones waited 200 ms for each payload before they pulled it. With both followers moved, the write waited as well.

## Telling the writer

| Option | Verdict |
|---|---|
| Return the route with the response | Not built. The first write to each range would still wait 200 ms, and in a large cluster most writes are the first. |
| Refuse a stale generation | Not built. Splits raise the generation and change no replica, and each refusal costs a second transfer. |
| **Refuse a payload that is not being sent to every replica** | The refusal carries the route, and the client repeats the request at once. |

A client also refreshes a route in the background when it lacks a replica's address, or when a read meets a node without the replica.

With this change (fa1a3de), and 183 moves still made, the used cluster gave 0.182 and 0.205 GB/s.

## Not moving

Stripes reach the ranges at random, so a node with *b* bytes deviates by about sqrt(16 MiB x *b*): 13% at 1 GiB and 1.3% at
100 GiB. The planner's tolerance was 5%, and it evened out one stripe by moving up to 16 nearly empty ranges.

| Tolerance | Moves in the latency, metadata and read cases | Moves in a handoff by 8 workers |
|---|---|---|
| 5% | 203 to 207 | 3 to 22 |
| Four deviations while sizes change, for nodes with a fair replica count (fa1a3de) | 183 | 0 |
| **Four deviations, unless a node was under half full in the last 10 minutes** | 15, in one run of a subset on a shared machine | 0 in every run |

The second rule failed, probably because any move skews the counts and so ends the tolerance. Under the third, growth still balances to 5%.
The third rule's threshold was later raised from half to 90%, because a new coordinator abandoned a growth; see `faults.md`.
The cost is that a cluster with under 11 GiB per node may stay more than 15% uneven, by at most 1.7 GiB per node.

Leader transfers remain: 0 to 10 in a handoff by 8 workers, and 31 in one run in which the host starved the machine. They were not investigated.
