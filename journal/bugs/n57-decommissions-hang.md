# N57: decommissions that never returned

Found by an independent test of the operator's procedures.

## How it showed

Two decommissions that started together on four nodes were both accepted, and waited for good. So did one that filled a small node.

## Cause

The command checked once, before it set the mode, and counted serving nodes by gossip, which lags.

## Fix

It checks again after it has set the mode, by each node's own report, and restores the mode if that fails. At least one of two concurrent commands is refused.

In the second case, the check of space assumed a perfect placement, while the weights tolerated more imbalance than the disks had free space. A margin of 10% would not refuse the reported case, whose files need 82% of the remaining disks. Placement now moves file bytes off a node whose free share is a quarter below that of the cluster (`balance_space.go`). The reported case then ended in three runs of three, with 25 to 30 MiB available on every node. Metadata is [not moved](k22-early-enospc.md) for space.

No check can guarantee the space, because a replica is indivisible and files grow. The command therefore fails with the cause after 90 s without progress while a node is short of space. The decommission continues once there is space.

Cost: a decommission takes one more assessment, about 0.3 s.

## Test

`TestConcurrentDecommissionsLeaveThreeServingNodes`, `TestDecommissionMovesReplicasOffANodeThatFills` and `TestDecommissionWithoutSpaceForAReplicaEndsWithTheCause`.

**Regressions** that an independent test found. The size of a range counts uncompressed rows, so nodes with compressible files seemed overfilled, and `ENOSPC` came at 56 to 67% of what `df` offered. A node's sum is now limited to its used bytes, and 97% fit (`TestCompressedRowsOverfillNoNode`). With [K22](k22-early-enospc.md), a create that avoided an overfilled node preferred dead ones, which now have the highest level (`TestCreateBesideAnOverfilledNodeAvoidsDeadNodes`).

**T230, a refusal during moves.** The check summed the used bytes of the nodes, which include a moved replica until its source has freed it. With 267 MiB stored, that sum reached 325 MiB in six runs, and `TestDecommissionMovesReplicasOffANodeThatFills` was refused in 1 run of 29.

| Option | Outcome |
|---|---|
| Fill the node before placement first plans (26db4a2) | Changed the test instead of the product. Reverted. |
| Each node gossips the bytes of its voters | Not built. An old record of the source and a new one of the target would still both count the replica. |
| After a shortage by gossip, ask every node for the sizes of its replicas, and count each range once | Chosen. Where gossip gave shortages of up to 28 MB during moves, the count gave none. It costs one call per node, and only then. |

`df` still uses the gossiped sum. A chunk that is being rewritten as copies counts in both forms until its fragments are freed, because both are keys of ranges.
