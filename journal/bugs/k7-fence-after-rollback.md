# K7: a fence after an undetected rollback

Known from the design of [delegation logs](../design/delegation-log.md).

**Symptom.** One of the two nodes with a record was rolled back unnoticed, and the other answered after more than 100 ms. The fence took the first and the third node, and the acknowledged record was lost.

**Cause.** A restarted node counted as soon as the grace period had passed, whatever the state of the node that had not answered.

**Fix.** It counts only once a call to that node has failed, or that node has stayed connected for 5 s without an answer. Waiting longer would stop a live majority. What remains is [K5](k5-machine-snapshots.md): the witness is down, and the rollback is identical to a power loss.

**Cost.** With one restarted and one silent node, a revocation waits for the failure detector, or 5 s, instead of 100 ms.

**Test.** `TestFenceWaitsForASlowWitnessOfAnUndetectedRollback` in `internal/kv/kvserver`.
