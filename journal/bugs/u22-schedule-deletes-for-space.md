# U22: the schedule deleted snapshots for lack of space

Found by an independent test.

**Symptom.** One of six nodes was down for three minutes at 18% of available space, or another program filled one disk of five. The schedule deleted one snapshot every 90 s, down to the newest. Each retained 0 B, and no node logged it.

**Cause.** The design: below 10% of available space, the coordinator deleted the oldest scheduled snapshot. That space is an estimate which one full or lost node lowers, and the rule never asked whether a deletion frees anything.

**Fix.** The rule is gone. `ENOSPC` loses nothing, and a deletion does, so no better estimate would make it safe. The schedule deletes only beyond its counts, and logs each deletion, also if the outcome of its commit is unknown. `status` names the three snapshots that retain the most.

**Cost.** Snapshots can fill the disks. Below 10% the schedule creates none, and so rotates none either, until an operator acts.

**Tests.** `TestScheduleRotatesAndFullDisksDeleteNoSnapshot` and `TestLackOfSpaceDeletesNoSnapshot` replace two tests that required the deletion. `TestScheduleLogsEachDeletion`, `TestLackOfSpaceNamesTheSnapshotsThatRetainTheMost`. A quarter of the simulation's seeds with snapshots have a schedule, and end with a disk that is full for two minutes. They fail if a snapshot disappears without a newer one of its period, as with the planted bug `snapshot-deleted-for-space`.
