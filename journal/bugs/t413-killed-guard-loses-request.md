# T413: a killed guard lost the writeback that it had read

**Found by** an independent test of the [handover](k15-inactive-mount-keeps-pages.md). After a stop of the mount and a kill of its guard, `fsync` gave `EIO` in 2 of 3 attempts, and its process could not exit.

**Cause.** The guard read a request into private memory, and logged it afterwards.

**Fix.** It reads into a populated buffer in the shared memory, and its replacement logs what it finds there, exactly once. The tester's script then lost nothing in 4 of 4 attempts.

**What remains (by reading).** On Linux 6.12 an invalidation ignores SIGKILL. If one waits for that very writeback, the guard cannot exit, and so is not replaced.

**Cost.** 1.3 MiB of shared memory, from a guard's first handover.

**Test.** `TestNextGuardLogsTheRequestOfAKilledOneOnce`.
