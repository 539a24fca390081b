# T69: the backups of decommissioned nodes stopped their successors

Found by an independent test of the fix of [T31](t31-added-node-retires-restored-cluster.md), which caused it.

**Symptom.** All three founders started from their backups beside the running nodes that had replaced them. In 4 of 6 runs those exited as discarded, and usually one founder had given up its store too.

**Cause.** The copies know no successor, so their election raced with the successors' probes. A copy with a leader also ignored the evidence, because restored nodes might have answered its reads.

**Fix.** A copy checks by node ID who answers, so it yields until it is confirmed, which is no earlier than 10 s after its start. It has nobody to ask, so only a later node that has retained two of its peers ends that wait. It admits no new node meanwhile, which could adopt the later history after it had received replicas. Letting the successors ignore decommissioned nodes was rejected: both histories would then serve the same clients.

**Cost.** Later nodes stop, and new ones join, up to 10 s later after a restore. If the successors are unreachable for that long, this is the restore of a whole cluster, and they stop with their stores intact.

**Two gaps in the wait.** The copies served their old state during it, and acknowledged writes that they then gave up. They now refuse requests. And successors that were reachable could miss the 10 s, because they probed one address at a time, for up to 5 s each. A node now starts up to 16 probes per second, and waits for none.

**Tests.** `TestSilentAddressesDoNotHideTheBackupsFromTheirSuccessors`, `TestBackupsOfDecommissionedNodesJoinTheirRunningSuccessors` and `TestNodeThatJoinsJustAfterTheRestoreAdoptsNoDiscardedHistory` in `internal/cluster/node`.
