# T107: a later node destroyed a cluster that was rolled back unnoticed

Found by an independent test of the operator's procedures. Open: its fix was undone.

**Symptom.** All nodes returned from snapshots that included their markers, or from a backup that the previous release had run on. A node that had joined later then started. Every restored node gave up its store, as in [T31](t31-added-node-retires-restored-cluster.md).

**Cause.** No node knew that it was a copy, and one peer's epochs or write counters retired any number of stores.

**Failed attempt.** A node adopted no evidence of its rollback from a node that it did not know, unless that node's cluster served every range. If the report showed the rollback of all its peers, the later node exited. Otherwise it refused requests until those peers answered. Both triggers passed, but an independent test of the change found four defects:

- A node whose rollback had been detected voted, and writes were lost ([T150](t150-detected-rollback-votes.md)).
- Old snapshots excluded the current cluster while that started ([T151](t151-snapshots-exclude-starting-successors.md)).
- A brief start of a later node suspended a majority indefinitely ([T153](t153-later-node-suspends-rolled-back-majority.md)).
- A node without a visible rollback, such as an emptied one or one that had been down, passed the evidence on, and the stores were retired as before.

**Invariant.** A node that learns of a state which its disk has lost, and that has not published a restore, gives up its ID durably, whoever tells it. Only a published restore excludes other nodes.

The first node of a rolled-back cluster receives the same messages as a single rolled-back node whose peers are down. Keeping its store needs a durable state without votes, and one decision for both histories that no start order changes. That was not built. The attempt was undone because it lost acknowledged writes, whereas this bug needs an omitted step of the manual and only renames the stores. `docs/operations.md` says how to reinstate them, which restored a write from after the rollback in one run of each trigger with real processes. `node recover` deleted them ([T160](t160-recovery-deletes-retired-stores.md)), and so could the nodes ([T146](t146-retired-stores-deleted.md)). [T195](t195-diverged-stores-deleted.md) and [T196](t196-routes-delete-rolled-back-replicas.md) close further paths of deletion, and list those that remain.

**Tests.** `TestLaterNodeLeavesARolledBackClusterIntact`, an expected failure, and `TestReinstatedStoresOfARolledBackClusterKeepTheirWrites` in `internal/cluster/node`.
