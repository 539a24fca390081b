# The directory is gossiped, with cursors and suspicions

## Problem

Every node must answer "which range holds this group, and at which address", report free space, and
know which nodes are alive. That must work while any range is down, the system range included, and
at 1,000 nodes and 90,000 ranges an idle cluster must be nearly silent.

## Options

| Option | Verdict |
|---|---|
| Records in the system range, cached by each node | Not built. Restart, routing and repair would all need the system range, and repairing that range needs liveness, which is circular. |
| Gossip with heartbeat counters | Not built. By calculation each node would receive 1,000 changed records per interval from each partner, about 150 KB/s when idle. |
| Gossip of changes after a cursor, with suspicions as in SWIM | Chosen. An idle link carries one empty exchange a second, whatever the size of the cluster. |

The change log keeps only the newest entry per node and range, so a new or restarted partner uses
the same code as a current one: it starts from cursor 0.

## Measurements

`go test ./internal/cluster/gossip -run CostAtScale -v -scale-node-count N -scale-route-count R` runs real
directories and RPC endpoints on the in-memory network, with 1 ms of latency, in virtual time. Delays
are polled every 10 ms. Bytes include RPC framing but no TLS or TCP headers.

The number of partners, with 200 nodes and 1,000 routes:

| Partners | Bytes per node and route | Idle B/s per node | A route reaches all nodes | All nodes see a failure |
|---|---|---|---|---|
| 1 (the ring alone) | 81 | 95 | 250 ms | 3.1 s |
| 2 | 200 | 197 | 80 ms | 3.1 s |
| **3** | 328 | 282 | 10 ms | 3.1 s |
| 5 | 584 | 493 | 10 ms | 3.1 s |

The size of the cluster, with three partners:

| Nodes | Routes | Bytes per node and route | Idle B/s per node | A route reaches all nodes | All nodes see a failure |
|---|---|---|---|---|---|
| 60 | 1,000 | 299 | 282 | 10 ms | 3.1 s |
| 1,000 | 5,000 | 327 | 295 | 20 ms | 3.1 s |
| 20 | 90,000 | 273 | 297 | 10 ms | 2.1 s |

The last run peaked at 1.4 GB, or 70 MB per node with garbage. 1,000 nodes with 90,000 routes each were
not run in one process: by extrapolation that takes 70 GB. [A later simulation](first-scale-runs.md#a-simulation-of-1000-nodes-and-90000-ranges)
reached that size by sharing the routes' memory. The routes in these runs have one replica,
so real ones are about 30 bytes larger per copy.

The delays are for a quiet cluster. Under a stream of changes each hop can add the 50 ms for which
a link batches.

## What went wrong

- **Routes had no term.** Two routes with one generation and different leaders cannot be ordered, and
  would replace each other forever. `wire.Route` gained the Raft term before the first run.
- **A suspicion must not count at once.** With a suspicion timeout of 0, one broken link makes a
  healthy node unreachable for everyone, and `TestOneBrokenLinkMakesNoNodeUnreachableForTheOthers`
  fails. The 1.5 s allowance is half of the failure delay above. Failover does not wait for it,
  because replication has its own failure detector.
- **Idle nodes were not idle.** Nodes published any change of 64 KiB in their available bytes. On a
  disk shared with other busy programs that is every interval, and gossip showed in the CPU profile
  of an idle node. The threshold for available bytes is now 0.1%; used bytes keep 64 KiB.

## Limits

The record of a node that is gone for good stays in every cache, at about 100 bytes on the wire.
Nodes that share a disk each report its free space, so the sum counts it several times.

## A failed candidate hid the leader

Simulation seed 2442 left a range unrepaired for good. A replica became a candidate in term 4 and gossiped a route with that term and no leader. Its disk was wiped before any peer saw the term, so the leader continued in term 3. Routes were ordered by term first, so every directory kept the leaderless route, and placement acts only on a range with a leader. A route that names a leader now outranks every leaderless route of its generation.
