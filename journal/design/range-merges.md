# Merges of ranges

## Problem

Ranges only split. 1 GB of small-file churn left 11 empty ones, and each costs a route in every node and client, three replicas, and a log entry in each step of every named snapshot.

## Options

Only the last was built. The others were rejected by reading the code, and CockroachDB's `docs/tech-notes/range-merges.md`.

| Option | Why not |
|---|---|
| Merge only empty ranges, without aligning them | An empty range still has outcomes, proposers, usage counters, holds and versions. A node with only the left replica would also grow into groups for which it may have another replica. |
| Copy the right range's rows into the log entry | It has the same overlap, which is why CockroachDB gave it up, and does not bring the payloads. |
| The left range absorbs the right, as in CockroachDB | The code assumes that a replica's bounds only shrink: a collection pass resumes at a key, and the registry of subscriptions is valid for a term. A right replica also cannot be removed until its left neighbor is known to be current, so removal needs a search over neighbors. |
| **Both end, and a range with a new ID replaces them** | Chosen. It costs one election. |

With a new ID, everything that is not replicated starts as after a failover, which was already tested. A range keeps its first group for life, so one later descriptor with another ID and that group proves it dead (`ProvesMergeOf`). That one test lets a snapshot replace stale replicas, frees those on a former member, and keeps a restored node from voting in them.

## Invariants

1. A frozen range applies no command and answers no read, and the leases that it lent have ended. The freeze is a change of the descriptor, so it waits for those leases as a split does, and a replica that lacks rows applies it too.
2. The change that follows the named generation of the left range decides the merge. An abort is a change of only the generation, so no record needs collection, and a retry is another generation.
3. The right range is unfrozen only after a later descriptor of its left neighbor has no successor.
4. A node creates the successor's replica in the batch that replaces the former ones by tombstones. A successor that has split at the old boundary looks like an abort, but by then the right range has no majority to unfreeze it.
5. A former replica otherwise loses its rows only if a later range has its first group and excludes the node.

## The state of the successor

The left range runs until the commit, so `Machine.MergeWith` must accept any two states.

| Part | Rule |
|---|---|
| Timestamps, floor | The maximum |
| Holds | Clipped to their own range, because a hold names all groups of its client. An acquisition that an existing hold does not cover widens it and restarts it: a client with the former routes sends two to one range. |
| Named snapshots | The intersection. An attempt in progress loses its hold and is repeated. |
| Proposers | The highest sequence of each. Otherwise clients take the merge for a restore. |
| Usage | The sum |

## What was wrong at first

- Creating the successor at the apply of the commit, as lacking rows if either part did. Two such nodes would have deleted the log that the third needs. A node now keeps both frozen replicas until it has all rows or gets a snapshot.
- Log floors are by range ID, so the image of a node that had merged gave none for the former ranges. After a restore of mixed images, the two older ones served old values (`TestRestoreOfMixedImagesContinuesFromTheOnlyOneWithAMerge`).
- `fsck` compared checksums up to the end of each replica, and took a longer one for a missed split. The request now has a last group.
- The planner transferred leadership to a node with a skewed clock, which failed every 2 s. Each plan counted that as done and moved a third range back and forth, which then never collected its versions. A seed with an unrelated planted bug found it, as a leak. Merges now respect the backoff, and any failed action restarts their delay.
- With faults at random times, 40 seeds had 70 merges, 6 aborts and 1 missed merge. With more attempts and faults aimed at the freeze, 60 had 311, 43 and 33.

## Results

1,500 seeds of the final code passed: 600 from 750000500, 400 from 250000500, and 250 each from 1250000000 and 1750000000. They had 15,618 merges, 1,114 aborts, and 848 snapshots to nodes that had missed a merge. The planted bugs `snapshots-dropped`, `proposers-forgotten`, `unfrozen-without-abort` and `stale-rows-kept` each failed within six seeds, and `frozen-range-read` at the 88th.

In virtual time, with a round trip of 10 ms and read leases on both ranges, the longest write and read across a merge took 94 to 125 ms together (five runs).

## Limits

- The boundaries of the initial layout stay. A cluster that has grown shrinks to those when it is emptied.
- Data ranges report no load, so only their size counts. A small one that has split for its request rate can merge, and split again, every 10 minutes.
- A merge needs an answer from every voter within 0.5 s.
- Each former range leaves a tombstone on its nodes, and each former boundary an entry in the gossip log until a restart.
