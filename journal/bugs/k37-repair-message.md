# K37: "the store cannot be repaired" before a repair

Known from a review of the nodes' logs.

**Symptom and cause.** A node logged that error after each failed attempt, also when the next one succeeded.

**Fix.** It logs a warning that the repair will be retried, and the error only when it gives the store up.

**Test.** `TestRetriedRepairIsNotLoggedAsFinal` in `internal/cluster/node`.
