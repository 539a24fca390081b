# N55: a move made a drained node a voter

Found by an independent test of the cluster.

## How it showed

Two drains returned, a running copy then finished, and two ranges had two drained voters.

## Cause

A drain ignored learners, and a move did not check its target again before the promotion.

## Fix

A move asks its target for its mode after the copy, and is abandoned unless it serves. A drain waits until its node is no learner. Either the move sees the drain, or the drain sees the move. The assessment also uses the node's own descriptors where they are newer than the routes.

Cost: a drain waits for the copies that are under way to its node.

## Test

`TestMoveDoesNotMakeADrainedNodeAVoter`.
