# T463: `fsck --repair` could keep the former name of a directory

**Found by** a reading of the code. A recovery that takes one range back to before a rename leaves a directory with two names.

**Cause.** The repair kept the entry that its scan had met first.

**Fix.** It keeps the entry with the latest commit timestamp. The stored parent cannot decide, because its range may have gone back too, and both names may have one parent.

**Test.** `TestRepairKeepsTheLatestNameOfADirectory`.
