# K31: one apply removes every extent of a truncation

**Found by** the developers. One apply removed every extent that a truncation, a punched hole, an overwrite or a compaction covered, at about 10 µs each. Every other file of the range waited, and the batch had no bound.

| Option | Verdict |
|---|---|
| The client clips in several transactions | Not atomic |
| A tombstone for the interval, which maintenance clears | `st_blocks` and the inline counters stay wrong until the extents have been counted |
| Commit in the first entry, and continue under a lock | **Kept.** No stored extent and no read changes. |

**Fix.** At `Command.cost_limit`, what remains of a transaction becomes a **continuation** in each of its groups: a lock row with the operations and the progress of the first. That is the state of a participant whose anchor has committed, so reads, snapshots, splits and the sweep already handle it, and the resolve command is the step. Every step writes at the commit timestamp. A leader waits for the returned values before it answers.

- The limit is in the command. As a constant, it would make a replica that applies an old entry after its upgrade take a lock that its peers never had.
- The mechanism comes from the refused submission, which limited only the removal of extents. Here the limit covers every mutation, so all later operations are deferred.
- A continuation has one proposer, so that other commands alternate with its steps.

**Cost.** Calls on the file itself still wait until all its extents are removed. A compaction reads the extents that it replaces in one apply, which writes nothing. Lock rows and outcomes have new fields, which earlier versions refuse.

**Tests.** `TestEachCommandRemovesAtMostItsLimit`, `TestCostLimitDoesNotChangeTheResult`, `TestRemovalOfManyExtentsIsVisibleAndReclaimed`. The simulation uses a limit of 4 KiB.
