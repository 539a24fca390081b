# T160: the advised recovery deleted the only intact stores

Found by an independent test of the operator's procedures.

**Symptom.** After [T107](t107-later-node-retires-rolled-back-cluster.md), every node had renamed its intact store to `stale-ID`. `status` suggested `node recover`, which created the ranges empty. The nodes then deleted those stores, and with them every directory and inode.

**Cause.** Neither command knew of retired stores, so a former ID looked like a lost disk.

**Fix.** Nodes report the IDs of their retired stores, except those already declared lost. If a range has no surviving voter and a majority among them, the recovery is refused before it changes anything, and `status` advises reinstating them. Groups without a known route count too, because routes are lost with the stores. The detection of restores and the deletion of retired stores are unchanged.

**Limits.** The stores are not opened. If they are corrupt, or do not hold the range whose route is unknown, the recovery needs `--discard-retired-stores`. [T195](t195-diverged-stores-deleted.md) covers later nodes that have a replica of every range. A stopped node reports no store.

**Tests.** `TestRecoveryKeepsRetiredStoresThatHoldTheOnlyReplicas`, which fails without the check, `TestRecoveryDiscardsRetiredStoresOnRequest` and `TestRetiredMinorityDoesNotBlockTheRecoveryOfLostNodes` in `internal/cluster/node`. `TestRetiredStoresAreNeededOnlyAsAMajorityWithoutASurvivor` in `internal/cluster/lifecycle`.

**Cost.** One new field in each of two responses. Not measured.
