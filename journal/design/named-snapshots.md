# Named snapshots in the store

The store is multi-version, so a hold on every range looks like a snapshot. It is not one: it keeps no chunks, keeps every version, suspends delegations, and its cut can violate real-time order. [The architecture](../../docs/architecture.md#named-snapshots) has the protocol that replaced it. This page has the decisions made while building it.

## The catalog is one key

A row per snapshot needs a scan and a further version key to enforce the limit of 64, unique names and one creation at a time. One key of about 25 KiB at most makes each rule a pure function followed by one compare-and-swap, and its timestamp orders all requests to the ranges. The key is not marked, because a permanent mark counts as a backlog. Its leader reads it locally every 100 ms, and sends nothing until it exists.

## Ranges get the whole list, not "drop T"

A message per deletion leaves three other cases, each with its own repair: a deposed coordinator that finishes its attempt, a recovered range that lacks a snapshot, and a lost catalog. Sending the list with its version covers all four. The same response carries the retained bytes and the damage. The cost is one call per node every 10 s while snapshots exist. An idle range with 64 snapshots proposed no entry in 120 s.

A lost catalog deletes every snapshot. Adopting the ranges' timestamps under generated names was not built.

## Collection skips the retained versions at the leader

A collection pass visited the whole history in the log, 512 rows per entry, every 40 s in which the range had a commit. The leader now advances the pass's resume key past the retained rows, and reads none unless a hold or a deletion has left garbage. With 2,560 retained rows, a commit and the collection of its outcome take at most 3 entries.

## One retainer per garbage record

The newest snapshot below a record retains every chunk of it that an older one names, so the retained index stores one timestamp per record. The record keeps its first timestamp in its data, because moving it to the index makes a new version, and a later snapshot would otherwise retain it too.

## The barrier

| Choice | Reason |
|---|---|
| A proposal loads a pointer before and after it reads the clock | The prototype took a mutex of the node for every command. The pointer stays set after the barrier, or a whole barrier between the two loads would go unnoticed. |
| The calls use the control connection | On the request connection, the end of the barrier could queue behind the requests that it delays. |
| Two probes precede it | The first version paused every node while it waited for a slow one. Now a node that is already slow fails the attempt before any commit waits. |
| Its timeout doubles after four failures | With all nodes 600 ms away, 250 ms never suffices, and no transfer of leadership helps. |

Without the pause, `TestSnapshotFollowsRealTimeOrderDespiteClockOffsets` fails.

In virtual time, with 10,000 metadata ranges on 12 nodes, a round trip of 1.1 ms and one writer, three creations took 115 to 125 ms, 72 to 84 calls and two entries per range. The longest commit took 11 ms. Virtual time charges nothing for processors or syncs, so these are the protocol's floor, and no measurement of real machines.

## 10,000 ranges in real time

Three node processes, two mounts and the load shared **three cores** of a machine with a load average of 100 to 240. A patched `Layout.MetadataRangeCount` formed the ranges, which were empty. Both targets were missed there.

| Measurement | Result | Target |
|---|---|---|
| Creation beside a handoff of 4 × 128 KiB, which ended during the third | 5.3, 6.5 and 7.4 s | 3 s |
| The longest stall of that handoff | 1.75 s, against 0.31 s without snapshots. No call failed. | 0.5 s more |
| Creation without load | 4.7, 4.4 and 5.9 s | |
| CPU time of all nodes during each of those | 13.5, 12.9 and 17.2 s. Idle, they used 1.1 cores. | |

The processors are the bottleneck. A creation is two Raft entries on each of 30,000 replicas, at about 0.15 ms of CPU time each. In one node's profile, the rounds of the replicas took 49%, of which memtable inserts were 12 points and sending messages 10. The placement planner and the sweeps took 9% and 8%. By extrapolation, the 9 s of added CPU time need five free cores in the whole cluster to fit in 3 s. Nothing was tried to lower it.

## Traps that the design did not list

- `node recover` writes a salvaged chunk key again, with a timestamp above its commit. The collector would have freed it under a snapshot. A key without a request ID now counts as older than every snapshot.
- The client doubles the writes before its next delegation after every revocation, and does not lower that in a stream that only snapshots interrupt. Ten snapshots leave it at 4,096. This is open: a revoked delegation with enough records should count as profitable (`fs/delegation/checkpoint.go`).

## Planted bugs

The simulation found six within four of its snapshot seeds. A seventh, a grant between acquisition and persistence, escaped 60 of them: the window lasts milliseconds. A history shows it only if the barrier also falls between a record and its checkpoint. The simulation now checks the invariant itself in the state of each replica (`checkSnapshotHolds`), and finds that bug in its third seed.
