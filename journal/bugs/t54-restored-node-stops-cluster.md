# T54: one restored node stops a running cluster

**Found by** an independent test of the fix of [T31](t31-added-node-retires-restored-cluster.md), which caused it.

**Symptom.** Two of three nodes have had their disks replaced and have restarted. The third starts from an older backup, and both stop serving.

**Cause.** The copy knows no living node, and one refusal quarantines a node. The first node of a whole restore looks the same.

**Fix.** Only a completed restore makes other nodes exit, by the epochs of T31. An incomplete one suspends only a cluster that has retained a peer of the copy, or lacks a majority anyway. The copy joins as new once the cluster serves without any of its peers.

**Test.** `TestRestoredNodeWhosePeersWereAllReplacedJoinsAsNew` in `internal/cluster/node`.
