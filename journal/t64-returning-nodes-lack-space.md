# T64: nodes that returned after a recovery lacked the space to hand over their chunks

Found by an independent test of the operator's procedures.

**Symptom.** Three of six nodes at 55% were declared lost, and returned with their disks. They filled up, and 82 chunks stayed unreadable.

**Cause.** A node copied each part from its retired store to the new one on the same disk, and freed the retired store only as a whole.

**Fix.** If the new store can use less than 55% of the disk, or is full, the node frees each retired part once the voters can restore its chunk or its key is gone. It does not wait for the replacement of its former replicas. The copy of a needed part may use half of the reserve, whereas a backfill stops at a quarter, so the refill cannot take the space that the next part needs.

The first two attempts still staged each part in the new store, to decode the others from it. Copies for ranges without a member took the space that placement needs to add one. With those skipped, concurrent copies left no space for any decoded part in one run of 30. The parts are now decoded from memory.

**Cost.** On such a disk a retired fragment is freed before its chunk has a spare one again. A returning node still needs the available space for one range and 16 MiB, like any node that receives a replica.

**What remains.** An independent test of the fix found no progress with 12 MiB available on disks of 400 MiB, and a transfer that stopped with 22 MiB. Placement does not count the retired store as reclaimable, and so adds no member. One empty node let the transfer end.

**Tests.** `TestFullNodesThatReturnAfterARecoveryRestoreChunks` in `internal/cluster/lifecycle`, and `full_nodes_hand_over_nothing` in `make known-bugs`.
