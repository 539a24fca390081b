# T107: a later node destroyed a cluster that was rolled back unnoticed

Found by an independent test of the operator's procedures. Narrowed, and still open.

**Symptom.** All nodes returned from snapshots that included their markers, or from a backup that the previous release had run on. A node that had joined later then started. Every restored node gave up its store, as in [T31](t31-added-node-retires-restored-cluster.md).

**Cause.** No node knew that it was a copy, and one peer's epochs or write counters retired any number of stores.

**Fix.** A node does not adopt evidence of its rollback from a node that it does not know (`gossip/rollback.go`), unless it is a sole voter or that node's cluster serves every range without the rolled-back nodes. If the same report shows the rollback of every peer of its ranges, the later node exits. Otherwise it serves nothing until all those peers answer, and one that has continued retires it as before.

**Cost.** A rolled-back node whose peers are down stays instead of joining as new. Not measured.

**Limits.** An epoch names only what its last start has skipped. After a second start, or a snapshot with memory, the later node's counters decide as before. A list of earlier starts would only move that bound, at 20 bytes per start and node in each report. It was not built. Later nodes that serve every range win, because that is also the return of [decommissioned nodes](t69-restored-founders-stop-successors.md).

**Tests.** `internal/cluster/node/rolled_back_cluster_test.go`, with seeded orders of starts, and an expected failure for the second start.
