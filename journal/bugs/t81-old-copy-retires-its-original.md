# T81: an old copy made its original give up its store

Found by an independent test of the fixes of [K5](k5-machine-snapshots.md) and [T67](t67-sole-voter-discards-cluster.md), which caused it together.

**Symptom.** The old backup of a sole voter ran at another address, and exited. The current original then rejoined as a new node.

**Cause.** The peers kept the copy's epoch, which the original's next start skipped.

**Failed attempt.** An epoch that was marked as rolled back was no evidence. That lost writes ([T86](t86-second-rollback-undetected.md)), so it was undone.

**Fix.** A marked epoch carries the one that its directory lacks. It is evidence against every start except the one that continues exactly that epoch. If peers have accepted diverging directories, none is exempt.

**Cost.** About 40 bytes for each marked epoch.

**Limit.** An original that runs while its copy starts, and that the copy cannot reach, still joins as new.

**Tests.** `TestOldCopyOfTheOnlySurvivorDoesNotRetireItsOriginal` in `internal/cluster/lifecycle`. `TestPeerMarksExactlyTheDirectoriesThatLackTheLastAcceptedEpoch` in `internal/cluster/gossip` checks 2,000 seeded sequences of clones, rollbacks, starts and joins against their ancestry.
