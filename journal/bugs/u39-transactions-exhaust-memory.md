# U39: open transactions took the memory of a mount without a limit

Found by an independent test.

**Symptom.** An ordinary user began 2,000 transactions, and wrote just under 1 MiB in each. The mount stayed at 2 GiB, against a target of 144 MiB.

**Cause.** The buffer of a transaction's latest bytes was outside every budget. Nothing limited the number of transactions or the sum of their intervals either.

**Fix.** All three are counted for each user (`fs/content/transaction_memory.go`). Beyond 128 MiB of buffers for a user, or 256 MiB for the mount, a write is staged at once, and nothing fails. Beyond 8,192 transactions or 524,288 intervals, that user gets `ENOMEM`.

**Rejected.** A timer that stages idle buffers would give every slow producer small chunks. Staging another transaction's buffer would make a write wait for the range of another file.

**Cost.** A transaction without a buffer stores one chunk for each write above 4 KiB. The limits of transactions and intervals have no total for the mount, so someone with many user IDs has them once for each.

**Tests.** `TestTransactionsBeyondTheBuffersOfTheirUserStageTheirBytes`, `TestOnlyTheUserAtALimitOfTransactionsIsRefused`, `transactions_exhaust_mount_memory.py`.
