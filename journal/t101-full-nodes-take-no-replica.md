# T101: ranges stay under-replicated on nearly full nodes

Open. Found by an independent test of the fix of [T64](t64-returning-nodes-lack-space.md).

**Symptom.** Three of six nodes returned after `node recover`, with 8 to 12 MiB available on each. All chunks were restored, but 21 ranges of 13 KiB in total stayed under-replicated. `status` reports them.

**Cause.** Placement gives a new replica only to a node with 16 MiB available, unless it retains or frees the bytes of that range. No fix was attempted.

**Test.** `TestNearlyFullNodesRegainTheirMetadataReplicas` in `internal/cluster/lifecycle`, an expected failure.
