# T20: chunks of no file stayed after a recovery

Found by an independent test of the operator's procedures.

**Symptom.** After `node recover` and `fsck --repair`, `status` kept reporting an unreadable chunk that no file named.

**Causes.** The repair freed a chunk only if the group of its inode had no row at all. It kept those of a lost inode with any remaining row, and those that an existing file never got: its surviving replica lacked their commit, or the recovery had unmarked the chunks of an unfinished write. Both causes were found by reading and are forced in the tests. The tester's script did not show the bug again before the fix, so it is not established which of them the tester met.

**Fix.** The repair frees each committed chunk that no extent overlaps, first in the snapshot and then in the current state. It skips a file with released extents or garbage records, which a long read may need and maintenance frees. A write that was staged before a recovery cannot commit after it (T39).

**Regression.** Simulation seed 47 at d031734 showed that the repair of a healthy cluster reported lost chunks. Maintenance had freed them after the snapshot, so the repair had deleted nothing. It now reads each candidate again (`TestRepairReportsNoChunkThatMaintenanceFreesMeanwhile`).

**Second regression.** An independent test of this fix found that it deleted the chunks of transactions that committed during its scan. A snapshot shows a chunk as unmarked although it was committed later, and the file's current extents were read once and kept. They are now read after the rows that they decide, for each batch. `TestRepairKeepsChunksThatCommitDuringItsScan` lost bytes in two of three runs before.

**Cost.** `--repair` keeps 24 more bytes of memory for each extent of a large file, and a map entry for each such file.

**Tests.** `TestRepairFreesTheChunksOfALostInodeWithARemainingRow` and `TestRepairFreesOnlyTheChunksOfALostWrite`. `TestRepairKeepsPartlyOverwrittenChunksAndThoseOfALongRead` guards the opposite mistake.
