# T31: a node that joined after a backup destroyed the restored cluster

Found by an independent test of the operator's procedures.

**Symptom.** When it started with its old disk, every restored node gave up its store, with all writes since the restore.

**Cause.** Its write counters were from the discarded history, and one peer's counter proves a disk stale. Its routes also had higher generations.

**Failed attempts.** Both had a copied node refuse the gossip of nodes that it did not know.

1. A node stopped if more peers refused it than accepted it. Four added nodes accepted each other, and two moved nodes stopped a healthy one.
2. One refusal made a node serve nothing. That caused [T54](t54-restored-node-stops-cluster.md). Any node that accepted the stranger also introduced it: an emptied one, or one that had lost its engine. A node that ran through the restore was never checked.

"Unknown" is no evidence: a move looks the same, and knowledge spreads. Letting an emptied node inherit the time of the copy would have closed one case of four.

**Fix.** Each node has a durable epoch, which rises with each start and each new member. All nodes store all epochs, joining nodes inherit them, and gossip compares them before it merges anything (`gossip/history.go`). A copy keeps its old epoch until each of its ranges has a leader, and then publishes the interval that it has skipped. Holding an epoch from that interval proves a discarded history, whoever is asked. A heartbeat names the receiver's epoch, so the counters of such a history retire nobody.

| The copy meets a node that has seen | And | Result |
|---|---|---|
| No later epoch | | A move. Nothing is refused. |
| A later epoch | They share a range in the copy | The restore is partial. The copy joins as new. |
| A later epoch | That cluster answers a read from each range, and has retained no peer of the copy | The same |
| A later epoch | Either of those, at another address | The copy exits ([T19](t19-copy-joins-its-original.md)). |
| A later epoch | Neither | Both keep their stores. The later nodes serve only while a node of the backup runs among them. |
| A skipped epoch | That node has called the copy | It exits, tells its partners, and does not start again. |
| A skipped epoch | Only the copy has called | They ignore each other, because this may be the test of a backup. |

**Cost.** One more sync at each start and join. After a start, each gossip link transfers the table of epochs, of about 20 bytes per node, in one more round trip, and each node rewrites its membership file. A heartbeat has 10 more bytes. None was measured in time.

**The undecided interval.** A review found that both sides served between their first contact and the confirmation, although one was about to lose its writes. The invariant is now that a side which has met the other serves only if it is certain to remain (`gossip/pending_restore.go`).

- A copy refuses requests until it is confirmed, has run for 10 s, or has exchanged gossip with a node for which one of those holds. A single moved node therefore does not wait.
- A later node refuses them while it reaches an old copy that will not yield, and no node of that backup runs in its own history. It makes its partners probe the same address, and serves again when the copy stops.

A cluster of copies serves 10 s later. One restored node suspends the cluster if every other node of its backup is down and one of its peers was never removed, because that is exactly how a whole restore begins. [T54](t54-restored-node-stops-cluster.md) differs: there the peers were replaced. Each request takes one more read lock, which was not measured.

**Limits.** Later nodes that have never reached the restored cluster serve the discarded history. Their disks and messages are exactly those of an outage of the others, in which a majority must serve. A restore that the nodes cannot notice ([K5](k5-machine-snapshots.md)) is [T107](t107-later-node-retires-rolled-back-cluster.md).

**Tests.** `internal/cluster/node/restored_cluster_test.go`, with an expected failure for the first limit. [T106](t106-epochs-miss-discarded-starts.md) covers disk format 2 and wrong clocks.
