# K25: a corrupt block panics a compaction

Found by seed 3689 of the simulation at cfa091f, and shown on real processes by an independent test with flipped bits.

**Symptom.** The node exited in `skipDueToSingleDeleteElision` instead of repairing the table.

**Cause.** Pebble 2.1.7 panics if a read fails directly after a `SingleDelete` tombstone. Its compactions run in goroutines in which the engine cannot recover. Only the payload index used that operation.

**Fix.** The index uses ordinary deletions, and `Batch` no longer offers the other kind. At its first start, a node verifies its local tables and compacts the index before automatic compactions begin, and the replay of the log converts the tombstones in it. A full disk postpones that compaction to the next start.

**Cost.** Up to two longer-lived tombstones for each payload, and one compaction of the index at the upgrade. Neither was measured.

**Tests.** `upgrade_test.go` in `internal/storage/engine`.
