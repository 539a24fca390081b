# T36: a truncation stalls the writers of other mounts for 1 s

**Found by** the developers, in the logs of strict soaks. Writes and truncations of one file took 1.0 or 2.0 s without any fault, and a fault's own delay came on top.

**Cause.** Before a refresh lowers the cached size, it waits until the kernel has applied the reply to the last write, which it confirms by taking the inode lock. The next write held that lock, and waited for the refresh. Only `kernelTimeout` ended the cycle. I first suspected the wait for a `SETATTR` reply; periodic stack dumps of all mounts showed `waitForRaises`.

**Fix.** Since N30, every write holds the inode lock exclusively. The arrival of a later request under that lock therefore confirms the reply, as it already did for `SETATTR`.

**Result.** Five descriptors on four mounts wrote, truncated and read one file for 12 s. Before, 46 to 54 of at most 840 calls took about 1 s or more, in three runs. In one run after, none of 2,760 took over 0.24 s.

**Cost.** None.

**Test.** `TestCallUnderTheInodeLockConfirmsEarlierRaises`.
