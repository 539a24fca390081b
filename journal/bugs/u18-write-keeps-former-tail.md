# U18: `nereid write` kept the tail of an earlier run

**Found by** an independent test of `PRODUCER | nereid write FILE`, which the manual offers in place of `> FILE`.

**Cause.** The command never truncates, and did not tell a patch from a whole file.

**Fix.** Without `--offset`, the commit has the condition that the file is no longer than the input. A check before the commit would miss a longer run that commits in between, or that creates the file first. A mount takes the condition in an ioctl.

**Rejected.** A truncation would destroy the files of those who patch without `--offset`.

**Cost.** One more read for each write. The command needs a mount of this version.

**Test.** `TestRecursiveCopy/*/shorter` and `TestMaxSizeIsAConditionOfTheCommit`.
