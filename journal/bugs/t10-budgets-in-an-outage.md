# T10: calls to an unavailable range stall a mount's other calls

Found by an independent test of the core.

**Symptom.** With 150 threads blocked on one range, a write of one byte to a healthy range took 25 to 30 s.

**Cause.** The blocked calls kept the client's memory budgets for inline writes, staging, checkpoints and fetches until they timed out.

**Fix.** Once no holder of a budget has succeeded for 1 s, and a call of the client keeps failing, waiters overdraw it (`fs/content/budget.go`). A large write overdraws by one piece at a time. Without the second condition, an overload would raise the memory too. Releasing the budget of a blocked call was rejected: each could then keep 32 MiB.

**Cost.** In an outage, each blocked write can keep one more piece of up to 4 MiB. A large write to a healthy range sends one piece at a time until the blocked calls have failed.

**Tests.** `TestWritesToUnavailableInodeDelayNoOthers`, `TestTransfersToUnavailableRangeDelayNoOthers`, `TestSlowWritesStayWithinTheirBudget`.
