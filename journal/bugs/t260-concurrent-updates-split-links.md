# T260: two `cp -r --update` of one tree split hard links silently

**Found by** an independent test of the fix of U12. Both runs exited with 0.

**Cause.** Each run created another name of a file, and then kept the other's as not older.

**First attempt.** A run failed each name that had appeared since its survey as a separate copy. That reported the split, but did not prevent it.

**Fix.** Each run creates the inode only under the smallest missing path, exclusively, and links the other names to whichever copy has that path. A name that is visited earlier waits for a second pass over only such names. Runs with different roots can disagree on that path, and still report the split.

**Rejected.** Replacing the loser's file with a link could lose a write to it.

**Cost.** With `--update`, a source with hard links is listed once more, also where the destination lacks it, and so is each directory of a deferred name. One path stays in memory for each such file.

**Test.** `TestUpdatesThatOverlapAtAnyStepKeepHardLinks`, and `TestConcurrentUpdatesReportASplitLink` for different roots.
