# N51: a stale store blocks the refill

Found by an independent test of disks.

**Symptom.** On three nodes at 55%, one gave up a damaged store, rejoined, filled the rest of its disk and stopped there. 47 of 121 ranges stayed under-replicated.

**Cause.** The stale store was deleted only after every replica of its ID had been replaced. Without a spare node, the replacements had to fit beside it.

**Fix.** If the new store can use less than 55% of the disk, the node deletes the stale one as soon as each of its ranges has a leader and a majority of other voters with every key and byte. Freeing it range by range was rejected, because that needs its engine, which is what is damaged.

**Cost.** On such a disk, the stale store is gone before the third replica exists. Until the peers are complete, the refill may still fill the disk.

**Test.** `TestStaleStoreThatBlocksTheRefillIsDeletedOnceThePeersAreComplete` in `internal/cluster/node`.
