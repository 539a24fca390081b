# T146: one later node made the restored ones delete their stores

**Found by** an independent test of the recovery. Three founders were decommissioned after their snapshots, and then rolled back. One successor made them retire their stores ([T107](t107-later-node-retires-rolled-back-cluster.md)), which they deleted 5 s later.

**Cause.** A retired store was deleted once no route named its node. Those routes came from a history that had no majority.

**Fix.** Every range must then also have a live majority, and a read must succeed. [T195](t195-diverged-stores-deleted.md) covers later nodes that do serve every range.

**Cost.** Such a store keeps its space while any range is unavailable.

**Test.** `TestRetiredStoresOutlastSuccessorsWithoutAMajority`, which fails without the fix. It also revealed [T194](t194-leadership-cycle.md).
