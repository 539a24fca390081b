# T263 and T264: the immutable flag and repeated copies

**Found by** an independent test of the fix of U21.

**T263.** The first pass of a migration made a directory immutable, so the second could not replace a changed file in it. The procedure now clears the flags before that pass, which sets them again. The command itself still clears none, because they may protect a live tree. `--omit-immutable` serves a user or a filesystem that cannot set the flag.

**T264.** A directory that could not get its flag yet got its final mode, so a repetition with `--update` took it for complete. It now stays incomplete.

A file with several names gets its flag at the end of the copy, and any other just after it appears. A repetition with `--update` kept a file from before that, and exited with 0. Such a file now has a fixed access time as a marker, and the repetition completes it. The access time must be corrected before the flag is set, so an interruption between those two calls leaves no marker. That path then fails, with the remedy.

**Rejected.** Setting the flag on every earlier copy would change a file that is not older than its source, and whose owner may have cleared it.

**Test.** `TestManualMigratesAnImmutableDirectory`, `TestUpdateCompletesACopyThatEndedAtAnyStep`, and the subtests `flags` and `resumed` of `TestRecursiveCopy`.
