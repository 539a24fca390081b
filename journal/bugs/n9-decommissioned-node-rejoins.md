# N9: a node rejoined as serving during its decommission

Found by an independent test of the cluster.

## How it showed

A node crashed with a damaged log during its decommission, and came back. The command called it removable, and 20 s later it held about 75 replicas.

## Cause

The node gave up its store and joined under a new ID, whose mode is serving. The command watched only the former ID.

## Fix

The new ID inherits a decommission of a retired store's ID that began before the first start of the new ID, whether it learns of it from its disk or by gossip. A later one is meant for the former ID alone. The command then waits for the new ID too, and fails if a node that is not decommissioned has appeared at the address.

The first version inherited at every start. An independent test of the fix showed that a restart then decommissioned a node whose former ID had been decommissioned later. A retired store can also remember a decommission that was canceled, so the cancellation is inherited too. The simulation assumed that a new ID serves, and now cancels its decommission for that ID.

A drain is not inherited: a drained node receives no replica, so a cluster of three would stay without redundancy.

## Test

`TestNodeThatGivesUpItsStoreStaysDecommissioned`, `TestLaterDecommissionOfTheFormerIDIsNotInheritedAtARestart`, `TestCanceledDecommissionInARetiredStoreIsNotInherited` and `TestDecommissionReportsANewDiskAtTheAddress`.
