# T31: a node that joined after a backup destroyed the restored cluster

Found by an independent test of the operator's procedures.

**Symptom.** When it started with its old disk, every restored node gave up its store, with all writes since the restore.

**Cause.** Its write counters were from the discarded history, and one peer's counter proves a disk stale. Its routes also had higher generations.

**Fix.** A node that joined after the formation sends a peer nothing but gossip until it has a current record of that peer. A node that has ever started on a copy refuses such gossip from a former member that it does not know. The sender exits once at least two peers refuse it and fewer accept it (`gossip/restore.go`). One check at the start would not do, because the others may start later.

**Cost.** Such a node's first heartbeats wait for one gossip exchange. A moved node that was down when another joined must learn of it from a third.

**Limit.** A later node that keeps running through the restore still retires the restored ones, as their running peer. So does one that starts after a restore which the nodes cannot notice ([K5](../README.md#known-issues)).

**Test.** `TestNodeThatJoinedAfterTheBackupLeavesTheRestoredClusterIntact`.
