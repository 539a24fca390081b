# K32: a repeated large write kept the disks full

Found by the developers' own fault tests.

**Cause.** A write that did not fit staged bytes until a disk was full. They were freed a second after it failed, or after 20 s if their deletion timed out. A program that repeated the write took each part of the space as it returned, so neither it nor another writer ever found enough.

**Fix.** For a minute after an `ENOSPC`, and always from 64 MiB, a client compares a write with the sum of the available space before it stages anything. It uses the sum, because `df` shows 0 as soon as one node is full. It waits up to 2 s for that figure to rise, which covers the lag of gossip.

**Cost.** One request before such a write, and 2 s before its `ENOSPC`. A transaction has no known length, and still stages until a disk is full.

**Test.** `TestRepeatedWriteThatCannotFitLeavesTheSpaceToOthers`.
