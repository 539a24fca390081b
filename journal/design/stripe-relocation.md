# Stripe relocation

## Problem

A hash chose the range of each stripe. One leaderless range among the 239 of a 4 GB file failed the write, a slow node got an equal share, and a node that was down turned its ranges' chunks into three copies. The commit then read from the leader of every range again.

## Choices

- **Relocation is private to a staging.** Callers keep their original sources, and a `sourceMap` translates their extents at the commit. It replaces the set of coded intervals, which did the same for the space alone. Choosing sources in the callers would have changed the layers of a transaction, and could not follow an attempt that fails after its call has returned.
- **A location lasts for one stripe,** across the writes of one source, so sequential writes still join. The next stripe returns to its hash.
- **Relocated offsets are 2<sup>61</sup> and above.** The recoder skips groups with under 256 KiB. Short relocated neighbors would never be coded together, so it needs to recognize them.
- **Evacuation does not relocate,** because it checks the space of the group that it will use.
- **The recovery check asks a majority of each range's members** for their descriptors. Dropping it would bring back T39, and a gossiped route can be stale. A commit therefore still waits while a range that holds its bytes has no majority. It makes one call for each node, and repeats that at most every 2 s.
- **The limit of 4,096 intervals** comes from the commit record, which is one value of at most 1 MiB. Relocation for load stops at half of that.

## What failed

- *A cached route says whether the range has a leader.* It never loses its last one, so a write still waited 25 s for a range whose members were cut from each other. The client now also marks a range whose key proposals fail.
- *After a failure, any other range will do.* If one node of nine loses fragments without seeming down, six of nine ranges fail, and 6 of 32 chunks ran out of attempts. A retry now prefers the range that shares the fewest nodes with all failed ones, and none did. It never resends to the same nodes, unless the first range only lacked a leader.

## Gains

| | Without relocation | With |
|---|---|---|
| One node of nine isolated, or losing fragments: chunks stored as three copies | 19 of 32 | 0 |
| Two nodes of nine isolated; one full; or one range leaderless | The write fails | It succeeds |
| 12 nodes at 24 MiB/s, one at 4 MiB/s; 16 writes of 96 MiB: MiB/s, alternating | 32.6, 27.7 | 52.4, 44.6 |

The last row has only two runs of each, both with credits. Nodes received 1.50 to 1.53 bytes per byte.

## Not done

The planner does not give persistently slow nodes fewer replicas.
