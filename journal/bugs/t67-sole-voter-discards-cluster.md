# T67: the backup of a sole voter discarded its running peers

Found by an independent test of the fix of [T31](t31-added-node-retires-restored-cluster.md), which caused it.

**Symptom.** The only survivor of `node recover` was backed up before two nodes joined. Restored later, it served the old files, and both peers exited as discarded.

**Cause.** A copy is confirmed once each of its ranges has a leader. This one elected itself.

**Fix.** A copy that is a majority of any range begins an ordinary epoch, so any peer that has seen more retires it. The restore of a whole cluster of one node looks the same, and now needs the later nodes emptied first, as the manual says. That choice loses no write of the running cluster.

**Test.** `TestBackupOfTheOnlySurvivorYieldsToItsLaterPeers` in `internal/cluster/lifecycle`.
