# T151: old snapshots excluded the current cluster while it started

Found by an independent test of the fix of [T107](t107-later-node-retires-rolled-back-cluster.md), which caused it.

**Symptom.** The snapshots of decommissioned founders started together with their successors. In 8 of 11 runs successors exited for good, and in 2 of those no cluster remained.

**Cause.** A successor that had not yet reached its peers reported that they did not serve every range, and was excluded. The founder kept no record of that, so a later report could retire it too.

**Fix.** That fix was undone, so an unnoticed rollback excludes no node. T107 is open again.

**Test.** `TestSnapshotsOfDecommissionedNodesExcludeNoStartingSuccessor` in `internal/cluster/node`.
