# T196: later routes deleted the replicas of a rolled-back cluster

**Found by** a review of the paths of deletion in [T107](t107-later-node-retires-rolled-back-cluster.md), and shown in a cluster in one process.

**Symptom.** Decommissioned founders were rolled back, wrote, and restarted. When their successors started, the founders retired no store, so nothing could be reinstated.

**Cause.** An epoch names only the numbers that the latest start has skipped, so gossip accepted the later routes. The nodes shared no range, so no heartbeat compared the write counters. A node freed each replica that a later route excluded.

**Fix.** It first exchanges heartbeats with a majority of that route and with all its live members. One that has seen a lost write then retires the store, which is [kept](t195-diverged-stores-deleted.md).

**Cost.** A replica whose known peers have all left is freed at least 10 s later, and only while its range has a majority.

**Limit.** If no running member of that route has ever shared a range with the node, none has a counter, and the replica is still freed.

**Tests.** `internal/cluster/node/excluded_replica_test.go`.
