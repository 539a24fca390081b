# T195: nodes deleted the only stores of a rolled-back cluster

**Found by** independent tests of the recovery, as the limits of [T146](t146-retired-stores-deleted.md) and [T160](t160-recovery-deletes-retired-stores.md).

**Symptom.** After [T107](t107-later-node-retires-rolled-back-cluster.md), the nodes deleted their retired stores if the later nodes served every range. `node recover` had them deleted if one later node had a replica of every range. The writes since the rollback were then lost for good.

**Cause.** Both decisions used the routes of the later history, which say nothing about what the retired stores have committed.

**Fix.** A node saves its descriptors when it finds its store outdated. A committed write is on a majority of its range, so the running history has it if that majority includes a node which still runs under its ID. The node keeps the store while any saved range has a majority without such a node, and `status` reports it. `node recover` needs `--discard-retired-stores` if retired stores are such a majority. Votes and the detection of restores are unchanged.

**Cost.** One synced file at a retirement, not measured. An old backup of one node is kept too if a peer has been replaced since, and can block the refill until an operator deletes it. The recovery of two rolled-back nodes beside a current one needs the flag.

**Limits.** A store is deleted as before if its ID has been declared lost, if an earlier release has retired it, or if the file could not be written. A peer whose rollback no node has detected counts as running.

**Tests.** `internal/cluster/node/retired_ranges_test.go`.
