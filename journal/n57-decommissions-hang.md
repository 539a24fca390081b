# N57: decommissions that never returned

Found by an independent test of the operator's procedures.

## How it showed

Two decommissions that started together on four nodes were both accepted, and waited for good. So did one that filled a small node.

## Cause

The command checked once, before it set the mode, and counted serving nodes by gossip, which lags.

## Fix

It checks again after it has set the mode, by each node's own report, and restores the mode if that fails. At least one of two concurrent commands is refused.

The second case is open. The check of space assumes a perfect placement, and nothing moves replicas off a full node. A margin of 10% would not refuse the reported case, whose files need 82% of the remaining disks.

Cost: a decommission takes one more assessment, about 0.3 s.

## Test

`TestConcurrentDecommissionsLeaveThreeServingNodes`.
