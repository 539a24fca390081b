# T106: a later node destroyed the restored cluster despite the epochs

Found by a review of the limits of [T31](t31-added-node-retires-restored-cluster.md).

**Symptom.** As in T31, the restored nodes gave up their stores. Either the later node had last run in disk format 2, or a discarded start had had a later clock than the restore.

**Cause.** The later node held no epoch, or one above the skipped interval, so its write counters counted as evidence.

**Fix.** The first start after disk format 2 takes the stored write counters as the epochs of the node and its peers. A confirmation skips past every number that a peer has reported, and past the last one in the marker directory, which a restore leaves alone. Without either, a confirmed copy ignores heartbeats that name a higher epoch than its own.

**Cost.** One more synced file in the marker directory for each epoch, and one more scan of the replica records at the upgrade. Neither was measured.

**Limit.** With a wrong clock, lost marker directories and a later node that was down during the restore, that node is only ignored. If the restored nodes start again after their clocks have passed its number, they count as rolled back when they meet it.

**Tests.** `internal/cluster/node/restored_epoch_test.go`, with an expected failure for the limit.
