# T54: one restored node stops a running cluster

**Found by** an independent test of the fix of [T31](t31-added-node-retires-restored-cluster.md), which causes it. It is open.

**Symptom.** Two of three nodes have had their disks replaced and have restarted. The third starts from an older backup, and both stop serving.

**Cause.** The copy knows no living node, and one refusal quarantines a node. The first node of a whole restore looks the same. T31's fix stays, because ignoring that refusal loses writes, and this outage loses none.

**Test.** `restored_node_quarantines_cluster` in `make known-bugs`.
