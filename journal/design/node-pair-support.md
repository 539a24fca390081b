# Leases and failure detection from node-pair support

## Problem

A node must hold 10,000 replicas that cost nothing while idle, serve reads without a round trip, and be replaced within 2 s. Raft's ticks cost a message per range per heartbeat: at 5 heartbeats a second, 10,000 replicas mean about 33,000 heartbeats a second from each node, and as many responses.

## Options

Only the last was built; the others were rejected by reasoning.

| Option | Why not |
|---|---|
| Tick every range, coalesce the heartbeats | CPU still grows with the number of ranges. |
| Tick active ranges, quiesce idle ones | The first read of an idle range has no lease, and waking needs a second failure detector anyway. |
| The library's lease reads | They consult no clock, so a paused leader answers. |
| Support between node pairs, and no ticks at all | Chosen. |

A follower's node supports the leader's node for 1 s after each heartbeat (every 200 ms). The leader relies on 0.9 s from the send time that the follower echoes. A follower's responses name the epoch of support in which it bound itself, so a lease is a comparison of epochs and one clock reading. Heartbeats are one-way and carry the echo, which halves their number. These times were later cut to 0.7 s, 100 ms and 0.63 s (`write-stalls.md`); the figures below are from before.

## Measured

Three nodes in one process, loopback TLS, real disks, 10,000 replicas each (`BenchmarkManyRanges`). The machine was shared and its load average was above its core count.

| Load average | Idle CPU per node | Heap per replica | Failover of 3,334 leaders | Elections | `Open` after a restart | Until every replica knows its leader |
|---|---|---|---|---|---|---|
| 36 | 2.1% | 4.4 kB | 1.29 s | 3,334 | 0.23 s | 0.49 s |
| about 170 | 1.6% | 4.7 kB | 1.52 s | 3,334 | 0.24 s | 0.52 s |
| about 170, second run in the same process | 1.3% | 8.9 kB | 1.38 s | 3,334 | 0.42 s | 0.85 s |

Each range had exactly one election, so no vote was split. The idle CPU includes the engine, the payload store and the RPC layer, and was not profiled. With all three nodes on 2 cores of the overloaded machine and 1,024 proposers of 16 KiB, the p99 latency reached 1 s and there was no election (one run of 6 s).

A read under the lease took 81 ns. In simulated time, failover took 0.9 to 1.05 s after a kill, a restart or an isolation, and up to 1.25 s when the leader could send but not receive (`TestFailoverTakesOneElection`, four phases of the heartbeat).

## What failed

- **A leader that can send but not receive.** It steps down after 1 s and sends resignations. But the RPC layer closes its connections after about 0.6 s of silence, so the resignations were lost, and the followers' support ran from the last heartbeat before that: 1.44 s in one run. A node that has missed a heartbeat now declines further support.
- **Postponing a campaign on any message from a leader.** A leader with a stalled disk stops its node heartbeats but still answered the first campaign, which delayed the election by another second. A leader without support now postpones nothing.

## Rules that came from counterexamples on paper

- A promise survives a rise of the follower's own term. Otherwise a failed candidate could free a follower while the lease is valid.
- A heartbeat from another incarnation does not end an epoch early, because it may be a delayed one from the previous incarnation. A restart therefore costs as much as a kill.
- There is no lease while a split is in the log. Followers can apply it first and elect a leader for the right half.
- An epoch ends only after 1 s and 20 ticks of the local process, so a node that was starved of CPU does not suspect everyone at once.
- A follower keeps the last vote request that it refused and answers it when its promise ends, because two nodes notice a failure up to a tick apart.
- An idle follower probes its leader once in 10 minutes. That is the only message of an idle range, and it finds a removal whose announcements were all lost.

## Delegation

Client read leases borrow the rest of the leader's lease. Until it ends, the replica does not vote, campaign or resign, and transfers, splits and membership changes wait. The cost is up to 0.9 s more for each such operation, and for a range whose leader steps down while its node is healthy.
