# T470: long reads in an advancing queue gave `EIO`

**Found by** an independent test, without a fault. 64 processes of one mount each read 64 MiB of a sparse file into a shared mapping, and 18 to 43 of them got `EIO` after 45 to 54 s.

**Cause.** `admitRead` waited for its memory under the request's timeout, which only chunk transfers restarted. A read of a hole makes none, and each holder keeps its memory while it delivers its pages.

**Fix.** `clock.CallSemaphore` restarts the timeouts of its waiters when a holder succeeds or has progress. A failed holder does not count, or each timeout in an outage would extend all others.

| The other waits of the mount | Verdict, by reading |
|---|---|
| The slots for lowerings of a cached size | The same omission. They are a `CallSemaphore` now. |
| The slots for background flushes | The same omission. Commits now restart that wait. |
| The content and delegation budgets, `flushSlot`, `updateSlot`, the queues of writebacks | They already announce their progress |
| The transport's read budget, the slots for drops, the queue of lock requests | No call's timeout runs during them |

**Result.** The tester's script had 8 failures of 64 before the fix and none after it, in one run each. The slowest read took 47 s.

**Cost.** A few allocations for each read beyond the transport's budget, and for each lowering.

**Tests.** `TestOnlySuccessesOfSemaphoreHoldersRestartTheTimeoutsOfWaiters`, `TestCompletedReadRestartsTheTimeoutsOfQueuedReads`. No test fills the two other queues.
