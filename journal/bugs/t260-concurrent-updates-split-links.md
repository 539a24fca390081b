# T260: two `cp -r --update` of one tree split hard links silently

**Found by** an independent test of the fix of U12. Both runs exited with 0.

**Cause.** Each run created another name of a file, and then kept the other's as not older.

**Fix.** A run fails each name that has appeared since its survey as a copy of the same source, and is not its own inode. It cannot join them, because it may change no file that is not older. The manual now promises concurrent copies only of different names.

**Test.** `TestConcurrentUpdatesReportASplitLink`.
