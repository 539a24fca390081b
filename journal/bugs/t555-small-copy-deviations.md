# T555 to T557: three deviations of `cp -r` that lose no bytes

**Found by** an independent test. All are open, and no fix was tried.

| ID | Symptom | Cause | Left to try | Expected failure |
|---|---|---|---|---|
| T555 | The temporary file of a killed copy into a mount stays if the repetition names a `nereid:` destination | That form makes no temporary files, and removes none | Share the removal, with its test of the lock, between the forms | `TestCopyIntoClusterRemovesTemporaryFileOfMount` |
| T556 | SIGKILL of an ordinary user's `--update` leaves a read-only directory writable for its owner | Only the process knows the bits that it has added | Record them on the directory | `TestRepeatedUpdateRestoresModeOfReadOnlyDirectory` |
| T557 | A real `.snapshots` fails its path if the destination is in a mount | The virtual one is taken for a colliding name | Exempt that name, since a rename can create it | `TestRecursiveCopyCreatesRealSnapshotsDirectoryInMount` |
