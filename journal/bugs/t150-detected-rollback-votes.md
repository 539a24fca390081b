# T150: a node whose rollback had been detected still voted

Found by an independent test of the fix of [T107](t107-later-node-retires-rolled-back-cluster.md), which caused it.

**Symptom.** A rolled-back node ran beside one that had joined after its snapshot. It then formed a majority with an outdated node, served old data, and acknowledged writes that were lost, in 4 of 4 runs.

**Cause.** It held the evidence only in memory, and only refused requests, while its replicas voted.

**Fix.** That fix was undone, so the node gives up its store at the first evidence. T107 is open again.

**Test.** `TestDetectedRollbackFormsNoMajorityWithAnOutdatedNode` in `internal/cluster/node`.
