# N8: `status` was healthy while replicas were missing

Found by an independent test of the operator's procedures.

## How it showed

Just after a node had started on an empty disk, `status --check` exited with 0, and the next disk replacement cost 48 ranges their majority. It also did so while a node with a copied directory waited for a decommissioned peer, with all its replicas stopped.

## Cause

Gossip still listed the former ID as live, and the new node's answer was filed under that ID. Nothing reported that a live node's replicas do not vote.

## Fix

An answer names its node ID, and another ID at the address makes the expected one lost. It also says whether the replicas vote. Those that do not count as missing, and `replicas_stopped` names their node. `node resume` says what it waits for.

Cost: `status` is degraded for up to 1.5 s after a node starts while a peer is down.

## Test

`TestNewDiskDoesNotAnswerForTheFormerOne` and `TestNodeWhoseReplicasWaitForPeersIsAnError`.
