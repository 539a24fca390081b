# T261: `cp` from a mount failed when only a name of its source changed

**Found by** an independent test of the fix of U17.

**Cause.** A rename, a link and an unlink raise the ctime too.

**Fix.** If only the ctime differs, the file is read again, up to three times, and must give the same hash within one ctime. Accepting an equal modification time would miss a writer that restores it.

**Cost.** A hash of each file that is copied from a mount.

**Test.** `TestCommandsBesideOtherUsers/renamed`, and `changing` for the writer.
