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

## Rows that a deletion or a truncation writes again

Found by an independent test of the pacer.

**Symptom.** `rm -r` of inline files during `fsck`, or 32 processes that shortened such files, left three disks of 128 MiB without space. No node answered.

**Cause.** The pacer counts transactions, but these write a whole inline extent at apply. A hold copies each deleted row to the history, and a truncation stores the remainder again.

| Attempt, on three disks of 128 MiB with a reserve of 16 MiB, one run each | Result |
|---|---|
| Before | Both triggers left nodes with under 0.4 MiB for good. |
| Pace by the copied bytes, and stop at half of the reserve | Both passed. With 256 processes and files of 120 kB, one node stayed at 6 MiB: its compaction needed more than that. |
| Stop at an eighth | No node stuck, but 530 truncations gave `ENOSPC` in 120 s. The garbage stayed below the 2% of the tables at which a compaction began. |
| The fix: also compact at 1/32 of the free space | 3,475 truncations in 42 s without an error, and never under 7 MiB free. `fsck` finished beside `rm -r`, with at least 2.9 MiB. |

Charging the bytes after their apply was not built: the reclaimer has 128 deletions in flight, which exceed a small reserve before the first is charged.

**Fix.** While a replica has under four times its reserve available, the leader reads what each mutation would write again (`mvcc/copy_size.go`). It paces those bytes, limits those in flight, and admits them into an eighth of the reserve of every live replica. Beyond that it ends the holds so that the deletion proceeds, or refuses the split. With half of the reserve used, any change ends a hold over several groups. A listing's hold never ends, and a read of many extents takes a new one.

**Cost.** On those full disks, about 80 truncations of 30 kB per second. A truncation or a hole that splits an inline extent can give `ENOSPC`, and `fsck` can end unfinished. A nearly full node compacts more often, and its leaders read each changed key once more; neither was measured.

**Limits.** A directory that stays open in the middle of a long listing still keeps about one small row for each change of it. The repetition of the read has no test.

**Tests.** `internal/fs/row_copies_test.go`, `TestCompactDeletionsFreesLittleGarbageOnAFullDisk`, and `rewritten_rows_overrun_reserve` in `make known-bugs`.
