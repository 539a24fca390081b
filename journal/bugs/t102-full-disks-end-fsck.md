# T102: `fsck` loses its snapshot on full disks

Partly fixed. The developers introduced it with the fix of K32.

**Symptom.** `fsck` ends with `snapshot has expired` while files are deleted from full disks. A truncation that splits an inline extent can give `ENOSPC` there.

**Cause.** A snapshot keeps a copy of each deleted row, and a split stores the remainder again. If those do not fit into an eighth of the reserve, the leader ends the snapshot or refuses the split. Formerly they filled the disks, and no node answered.

**Fix.** `fsck` and its repair start again from a new snapshot, up to eight attempts. The pauses double from 1 s to 64 s, so that the deletions can return their space. `TestCheckOutlastsADeletionOnFullDisks` shows it.

**Cost.** Each attempt reads everything again.

**What remains.** The snapshot itself still ends, so `fsck` does not finish if the disks stay full while files keep changing. The split is still refused: `TestTruncationSplitsAnExtentOnFullDisks` is an expected failure. Neither of these designs was built, because each changes the disk format:

| Design | Obstacle |
|---|---|
| A history without inline bytes for the hold of `fsck` | The comparison of replicas digests those bytes. |
| A truncation that stores only a new length | The key of an extent is its end offset, and its value holds the bytes. |
