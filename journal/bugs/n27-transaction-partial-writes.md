# N27: a transaction committed part of a write, and `posix_fallocate` zeroed its bytes

**Found by** an independent test of calls during faults.

**Cause.** A transaction staged each request by itself, and the kernel sends no further one for a killed writer. `fallocate` gave `EOPNOTSUPP`, on which glibc writes a zero to each block where it reads one, and reads do not see staged bytes.

**Fix.** The first request stages the whole call, in one step that `COMMIT` cannot interrupt. `fallocate` with mode 0 is staged as a raise of the size.

**Cost.** A call above 1 MiB is copied once more, from the caller's memory.

**Tests.** `TestTransactionHasAllOfAbandonedWrite`, `TestTransactionStagesExtension`.
