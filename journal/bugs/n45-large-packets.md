# N45: a node whose link drops large packets keeps its ranges

Found by an independent test of the store.

**Symptom.** With an MTU mismatch at one of three nodes, every write of 4 KiB to its ranges gave `EIO`.

**Cause.** Heartbeats are small and have their own connection, so the node stayed reachable. A check of the leader's progress would not help: the large request never arrives, so it has nothing to commit.

**Fix.** When one connection of a peer has been silent for 0.5 s, all its connections send a ping of 10 KiB. On such a link they all stall, and the peer is unreachable. A probe succeeds only if such a ping returns, so the node stays out until the link is repaired, and leadership does not oscillate.

**Cost.** One more round trip in each probe, and no traffic without a fault. An MTU above 10 KiB is not covered.

**Tests.** `TestPathThatDropsLargePacketsIsUnreachable`, `TestCallsSucceedDespiteLinkFault/large_packets`.
