# U39: open transactions take the memory of a mount without a limit

**Open.** Found by an independent test. An ordinary user began 2,000 transactions, and wrote just under 1 MiB in each. The mount stayed at 2 GiB, against a target of 144 MiB. No limit or quota of the user counts those bytes.

**Cause,** as the tester read it. `Transaction.pending` (`fs/content/transaction.go`) is outside every budget, and no timer stages it.

**No fix has been tried.** Candidates: one budget for the pending bytes of a mount, beyond which a write stages its bytes at once.

**Expected failure.** `transactions_exhaust_mount_memory.py`.
