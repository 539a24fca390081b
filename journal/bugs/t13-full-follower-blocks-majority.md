# T13: a full follower did not count toward a majority

Found by an independent test of the core.

**Symptom.** A node with a small disk filled while it caught up, and missed some small writes during a restart. When another node was killed, reads and deletions gave `EIO` with two of three nodes up.

**Cause.** Backfills used the disk down to half of the reserve, which is also where a follower refuses log entries and snapshots for good.

**Fix.** Backfills stop at a quarter of the reserve. A follower without which its range has no majority accepts entries and snapshots until only the engine's own working space is left, twelve memtables.

The same investigation showed that a snapshot was admitted page by page, although its installation cannot be refused and needs the space again. Moves of small files drove two of seven disks to the last byte that way. A page now needs the size of all snapshots in progress, and after a refusal they go one at a time. The first version asked for three times that size and kept them concurrent; an independent test then showed that a replaced disk of 500 MiB was never refilled.

**What remains.** A node that has missed more small writes than its disk can hold cannot vote in those ranges until it has space. No fix is possible at that point: to acknowledge a deletion it must store the log before it, or the commit would rest on one disk. Refusing writes that an absent node could not hold would let one dead node stop a live majority. `TestFollowerWithoutSpaceForItsBacklogCompletesAMajority` is an expected failure.

The argument in full: A and B have acknowledged writes that C cannot hold, and then B stops. Every further commit, a change of membership included, needs C. None of these designs was built:

| C acknowledges | Consequence |
|---|---|
| Without storing the entry | If A then loses its disk and B returns, a majority of intact disks lacks an acknowledged write. |
| The new entry alone, with a gap before it | This is safe only with a second kind of member, which stores a suffix of the log, never leads, and hands that suffix to a candidate. Raft has no such role, and the suffix grows until the disk is full again. It cannot help a disk without any space, as in the test. |
| After deleting its copies of chunks | Those chunks have one live copy while B is down, and none if only B and C had them. A disk that rows have filled gains nothing. |
| Because A and B had refused what C could not hold | One absent node stops the writes of a live majority, and another program can still take C's space meanwhile. |

Runs on real processes agree. C had a disk of 64 MiB and missed 96 MB of small files in eight directories. After B was killed, reads failed in two of them and deletions in four. When C's disk grew, all worked again within 7 s, without a restart or a wrong byte. That run also found T100. In a second run five ranges were unavailable and the calls failed in all eight directories, until 9 s after the disk grew.

**Tests.** `TestFullFollowerCatchesUpWhenTheMajorityNeedsIt`, `TestSnapshotNeedsTheSpaceForItsInstallation`, `TestSnapshotsThatFitOnlyAloneAllComplete`, `TestBackfillLeavesSpaceForLogEntries`.
