# N46: `status` was healthy without a majority

Found by an independent test of the store.

## How it showed

Three of four nodes could reach only the fourth. Calls gave EIO, and `status --check` exited with 0.

## Cause

Liveness came from gossip, which passes through third nodes, and a route keeps its last leader.

## Fix

A range is available only if a node reports that it leads it, and gets heartbeats from a majority. `node_disconnected` names a voter that it does not reach, and `links_relayed` a node that needs a relay. Some range of a large cluster is always between two leaders, so the reads of up to 3 s are combined.

Cost: `status` takes 3 s while a link is cut.

## Test

`TestCutLinksAreReportedAlthoughGossipPassesThroughOtherNodes`.
