# T81: an old copy made its original give up its store

Found by an independent test of the fixes of [K5](k5-machine-snapshots.md) and [T67](t67-sole-voter-discards-cluster.md), which caused it together.

**Symptom.** The old backup of a sole voter ran at another address, and exited. The current original then rejoined as a new node.

**Cause.** The peers kept the copy's epoch, which the original's next start skipped.

**Failed attempt.** An epoch that was marked as rolled back was no evidence. That lost writes ([T86](t86-second-rollback-undetected.md)), so it is undone, and T81 is open. Keeping the highest unmarked number beside the mark is left to try.

**Test.** The expected failure `TestRollbackOfACopyDoesNotMarkItsOriginal` in `internal/cluster/gossip`.
