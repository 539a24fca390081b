# T101: ranges stayed under-replicated on nearly full nodes

Found by an independent test of the fix of [T64](t64-returning-nodes-lack-space.md).

**Symptom.** Three of six nodes returned after `node recover`, with 8 to 12 MiB available on each. All chunks were restored, but 21 ranges of 13 KiB in total stayed under-replicated. `status` reports them.

**Cause.** Placement gave a new replica only to a node with 16 MiB available besides its size, unless the node retained or freed the bytes of that range.

**Fix.** If a range lacks a voter and no node qualifies, the margin is twice the size of the range plus 64 KiB, and at most 16 MiB. A leader must have reported that size. Balancing and decommissioning keep the full margin.

**Cost.** The repair brings a nearly full node into more ranges, whose writes fail once it is full. A node with only its reserve still takes no replica.

**Tests.** `TestNearlyFullNodesRegainTheirMetadataReplicas` and `TestNearlyFullNodeReceivesOnlyMissingReplicasOfKnownSmallSize`. The test of T64 relied on this bug to keep the former IDs voters, so it now has a metadata range of 5 MB that no node can take.
