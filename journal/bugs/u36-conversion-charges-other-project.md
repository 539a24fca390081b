# U36: renames during a conversion may charge another project

**Open, and only suspected.** Found by an independent test, which ran random renames beside `quota set` and `quota delete`. In one run, nine inodes were still charged to the wrong project 100 s later, and `fsck` was clean. Five other runs differed after 25 s; the one that was watched longer converged.

**Tried.** `fsck` now checks the project of every named inode, including [linked files](u34-link-leaves-project.md), except directly in a directory that is being converted. The same calls then ran in virtual time, with links added, and each round compared the counters with a walk of the tree. That found one bug, and reading found another:

- [T433](t433-directory-inherits-own-project.md) leaves a tree in the wrong project for good. It fits the symptom, except that `fsck` already reported it.
- `quota delete` of a project inside another returned before its conversion, because the keys of that conversion named only the outer project. They now name both (`TestDeletionOfAQuotaInsideAnotherProjectWaitsForItsConversion`). The script's trees reach a depth of 120, and a conversion takes at least 0.1 s for each level, so this can explain the runs that converged.

With both fixes, 72 of 72 rounds in virtual time ended with exact counters. The script passed 2 of 2 runs before them. Nothing explains a clean `fsck` after 100 s, other than a conversion that was still running.

**Left to try.** At the next failure, record `is_converting` of each project, the unreclaimed orphans, and the errors of the script's `os.walk`, which it ignores.

**Expected failure.** `conversion_charges_other_project.py`, which rarely shows it.
