# T86: a second rollback to the same snapshot lost acknowledged writes

**Found by** an independent test of the fix of [T81](t81-old-copy-retires-its-original.md), which caused it, in 3 of 3 runs.

**Cause.** The marked epoch of the first rollback replaced the one that a peer had seen, and was then ignored. The second rollback met no evidence, and formed a majority with an outdated node.

**Fix.** A marked epoch is evidence again. T81 got another fix.

**Test.** `TestRollbackMarksEveryLaterEpochOfTheOldDirectory` in `internal/cluster/gossip`.
