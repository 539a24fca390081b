# N53: `node recover` and ranges with lost rows

Found by independent tests of disks and of write delegations.

| Symptom | Cause | Fix |
|---|---|---|
| With a lost table on every replica, the command was refused | The node repeated the planner's check without its exception | A step names the incomplete ranges. A source that lacks rows also gets the root and the epoch, like an empty range. |
| With an outdated replica as the only complete one, it found nothing to recover | The planner assumed that this replica could catch up | Replicas report where their logs begin. A range is incomplete if its best replica is behind that point of one that lacks rows. |
| Files gave EIO for good, and `fsck` could not take a snapshot | A log that was truncated beyond the survivor's checkpoint was taken for a later checkpoint | The revoker then ends the delegation without records, on the condition that its checkpoint is unchanged. |

## The later rows of incomplete replicas

In the second case the range at first continued from the outdated replica, and lost every later write. A merge seemed impossible, because a row that a replica has deleted looks like one that it has lost. That holds only within the bounds of the lost table, which the node knew and discarded.

**Fix.** A replica records those bounds, and the index of its last applied entry. The source of an incomplete range of metadata is the replica with the latest rows.

1. For each key within its lost bounds, the latest replica that has not lost that key decides, unless a later one has a later version. This also merges replicas that have lost different tables.
2. If the source's stat key agrees with its entries or extents, an older replica adds and removes none of them. The bounds of a table are much wider than its content, so intact files would otherwise regain deleted extents.
3. [Lost extents](t41-lost-extents-read-as-zeros.md) become unreadable.
4. The new log begins with the commands that the source had stored and, lacking rows, skipped.

The source lacks rows until the last step, so an interrupted merge is never served and can be repeated. Merging into the outdated replica would have needed a staged copy. Locks, delegations and outcomes are not merged: an old one would be applied over later writes.

An independent test then saw an unmodified file give `EIO` in 3 of 12 recoveries. The later metadata can name a chunk that compaction has made, and whose two rows every later replica has lost. The payload index still has that key, so a node now writes the reference row of each copy again when it finds the loss (`TestRecoveryKeepsChunkWhoseRowsEveryReplicaHasLost`). The index lacks the reference of a coded chunk, which is lost once all six replicas have lost both rows.

**Cost.** The lost bounds are read from every replica. The outdated replica was a consistent old tree, whereas the merge is newer and may need `fsck --repair`. Where every later replica has lost the bounds, nothing records a deletion, so a deleted row returns.

**Tests.** `lost_rows_test.go` and `recovery_rows_test.go` in `internal/cluster/lifecycle`, and `TestRecoveryThatLosesACheckpointEndsItsDelegation` in `internal/fs`.
