# K32: a repeated large write kept the disks full

Found by the developers' own fault tests.

**Cause.** A write that did not fit staged bytes until a disk was full. They were freed a second after it failed, or after 20 s if their deletion timed out. A program that repeated the write took each part of the space as it returned, so neither it nor another writer ever found enough.

**Fix.** For a minute after an `ENOSPC`, and always from 64 MiB, a client compares a write with the sum of the available space before it stages anything. It uses the sum, because `df` shows 0 as soon as one node is full. It waits up to 2 s for that figure to rise, which covers the lag of gossip.

**Cost.** One request before such a write, and 2 s before its `ENOSPC`. A transaction has no known length, and still stages until a disk is full.

**Test.** `TestRepeatedWriteThatCannotFitLeavesTheSpaceToOthers`.

**Open: mass deletions.** One [overran a reserve of 4 MiB](faults.md) before the fixes of [N4](n4-checkpoints-exhaust-reserve.md). It did not recur with 25,769 files on full disks of 40 MiB, which kept 3.5 MiB free, or with 76,800 on 32 MiB. A loaded machine limited those runs to 400 and 800 deletions per second, and nothing paces deletions by the free space, so it stays listed. `mass_deletion_overruns_reserve.py` is the second run.
