# T81: an old copy made its original give up its store

Found by an independent test of the fixes of [K5](k5-machine-snapshots.md) and [T67](t67-sole-voter-discards-cluster.md), which caused it together.

**Symptom.** The old backup of a sole voter ran at another address, and exited. The current original then rejoined as a new node.

**Cause.** The peers kept the copy's epoch, which the original's next start skipped.

**Fix.** An epoch that is marked as rolled back is no evidence. Its mark passes only to the epochs that continue it.

**Test.** `TestRollbackMarksOnlyTheEpochsOfTheOldDirectory` in `internal/cluster/gossip`.
