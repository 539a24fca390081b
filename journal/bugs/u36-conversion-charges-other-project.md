# U36: renames during a conversion may charge another project

**Open.** Found by an independent test, which ran random renames beside `quota set` and `quota delete`. In one run, nine inodes were still charged to the wrong project 100 s later, and `fsck` was clean. Five other runs differed after 25 s; the one that was watched longer converged. The bug is only suspected.

**Cause.** Unknown.

**No fix has been tried.** Candidates: force a rename, and an exchange, between each two steps of a conversion. Let `fsck` compare the project of each inode with that of its directory.

**Expected failure.** `conversion_charges_other_project.py`, which rarely shows it.
