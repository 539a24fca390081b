# K32: a repeated large write kept the disks full

Found by the developers' own fault tests.

**Cause.** A write that did not fit staged bytes until a disk was full. They were freed a second after it failed, or after 20 s if their deletion timed out. A program that repeated the write took each part of the space as it returned, so neither it nor another writer ever found enough.

**Fix.** For a minute after an `ENOSPC`, and always from 64 MiB, a client compares a write with the sum of the available space before it stages anything. It uses the sum, because `df` shows 0 as soon as one node is full. It waits up to 2 s for that figure to rise, which covers the lag of gossip.

**Cost.** One request before such a write, and 2 s before its `ENOSPC`. A transaction has no known length, and still stages until a disk is full.

**Test.** `TestRepeatedWriteThatCannotFitLeavesTheSpaceToOthers`.

## Mass deletions

**Symptom.** 96 processes deleted 76,800 empty files from full disks of 32 MiB. Two of three nodes ran out of space and did not recover. Earlier runs on a loaded machine had been too slow to show it.

**Cause.** A deletion first adds a log entry, an outcome that stays 40 to 80 s, and tombstones, and nothing limited its rate. Without space, the compaction that would free them fails too.

| Attempt, one run each | Result |
|---|---|
| No limit | Two nodes without space, and every `rm` failed |
| 300 transactions per second on a full leader | Steady for 40 s, which is when the collection of outcomes begins. Then all three nodes ran out of space. |
| The fix | All files deleted in 89 s. No sample had under 3.3 MiB free, of a reserve of 4 MiB. |

**Fix.** Once a replica has less available than its reserve, each leader paces the transactions of metadata ranges and the collection of their outcomes (`kvserver/reserve_pacer.go`). The rate is proportional to the space of the fullest replica, so it rises as the deletions take effect. The engine also runs fewer compactions at once when it has little space.

**Cost.** By the formula, a leader on a full disk of 32 MiB admits 256 transactions per second, and 16 once half of the reserve is gone. From 8 GiB those limits are 65,536 and 4,096. No transaction waits more than 2 s, so thousands of concurrent callers can exceed the lowest rates.

**Test.** `TestMassDeletionStaysWithinTheReserve` in `internal/fs`.

**Open.** An independent test of this fix overran the reserve in two further ways: `rm -r` of inline files during `fsck` (3 of 3 runs, on 128 and 768 MiB), and 32 processes that truncate such files (2 of 2). By the code, the pacer counts transactions, but these write a whole inline extent at apply. A hold copies each deleted row to the history, and a truncation stores the remainder again.

No fix was attempted. The pacer would have to charge the bytes that each apply writes, and a hold would have to end once its history takes a part of the reserve. `rewritten_rows_overrun_reserve.py` is the intermittent expected failure; one further run did not show the bug.
