# N53: `node recover` and ranges with lost rows

Found by independent tests of disks and of write delegations.

| Symptom | Cause | Fix |
|---|---|---|
| With a lost table on every replica, the command was refused | The node repeated the planner's check without its exception | A step names the incomplete ranges. A source that lacks rows also gets the root and the epoch, like an empty range. |
| With an outdated replica as the only complete one, it found nothing to recover | The planner assumed that this replica could catch up | Replicas report where their logs begin. A range is incomplete if its best replica is behind that point of one that lacks rows. |
| Files gave EIO for good, and `fsck` could not take a snapshot | A log that was truncated beyond the survivor's checkpoint was taken for a later checkpoint | The revoker then ends the delegation without records, on the condition that its checkpoint is unchanged. |

**Cost.** In the second case the range continues from the outdated replica, and loses the later writes, although the others have part of them. Only the keys of chunks are merged from different replicas.

**Tests.** `lost_rows_test.go` in `internal/cluster/lifecycle`, and `TestRecoveryThatLosesACheckpointEndsItsDelegation` in `internal/fs`.

**Open.** The loss in the second case breaks no promise, because the range has no majority of intact replicas. A merge cannot tell a row that the later replicas have deleted from one that they have lost. `TestRecoveryKeepsTheLaterRowsOfIncompleteReplicas` is an expected failure.
