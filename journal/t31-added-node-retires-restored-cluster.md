# T31: a node that joined after a backup destroyed the restored cluster

Found by an independent test of the operator's procedures.

**Symptom.** When it started with its old disk, every restored node gave up its store, with all writes since the restore.

**Cause.** Its write counters were from the discarded history, and one peer's counter proves a disk stale. Its routes also had higher generations.

**Fix.** A node that joined after the formation sends a peer nothing but gossip until it has a current record of that peer. The peer refuses such gossip if it does not know the sender, and has started on a copy since the sender last heard of it: each such start has a new `copy_time`, which the other nodes save. The sender probes up to 16 such peers a second, and serves no request while one refuses it. It exits once two have refused it for 5 s although their peers have accepted their copies (`gossip/restore.go`).

**Failed attempt.** The first fix stopped a node only if more peers refused it than accepted it, and a node that had ever been copied refused. An independent test showed both errors: four added nodes accepted each other and served the discarded history beside three restored ones, and two moved nodes stopped a healthy one.

**Cost.** Such a node's first heartbeats wait for one gossip exchange. If a node is down from before another's join until after its own move, and the whole cluster restarts, the later node serves nothing until the moved one learns of it from a third.

**Limits.** Later nodes that reach no restored one serve the discarded history, because they see exactly what they would in an outage of the others. A later node that keeps running through the restore still retires the restored ones, as their running peer. So does one that starts after a restore which the nodes cannot notice ([K5](../README.md#known-issues)). A later node that has lost its engine skips the check, and introduces the others: no peer knows its new ID, so after a move of all nodes each would refuse it. A node that has joined the restored cluster with an empty disk introduces them too, because it has no `copy_time` (`emptied_node_introduces_discarded_history` in `make known-bugs`). It could inherit one; that has not been tried.

**Tests.** `internal/cluster/node/restored_cluster_test.go`, with expected failures for these limits.
