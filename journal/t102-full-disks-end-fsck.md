# T102: `fsck` loses its snapshot on full disks

Open. The developers introduced it with the fix of K32.

**Symptom.** `fsck` ends with `snapshot has expired` while files are deleted from full disks. A truncation that splits an inline extent can give `ENOSPC` there.

**Cause.** A snapshot keeps a copy of each deleted row, and a split stores the remainder again. If those do not fit into an eighth of the reserve, the leader ends the snapshot or refuses the split. Formerly they filled the disks, and no node answered.

**Test.** `TestSnapshotOutlastsADeletionOnFullDisks` in `internal/fs`, an expected failure.
