# T102: `fsck` loses its snapshot on full disks

Partly fixed. The developers introduced it with the fix of K32.

**Symptom.** `fsck` ends with `snapshot has expired` while files are deleted from full disks. A truncation that splits an inline extent can give `ENOSPC` there.

**Cause.** A snapshot keeps a copy of each deleted row, and a split stores the remainder again. If those do not fit into an eighth of the reserve, the leader ends the snapshot or refuses the split. Formerly they filled the disks, and no node answered.

**Fix.** `fsck` and its repair start again from a new snapshot, up to eight attempts. The pauses double from 1 s to 64 s, so that the deletions can return their space. `TestCheckOutlastsADeletionOnFullDisks` shows it.

**Cost.** Each attempt reads everything again.

## Splits beyond the share of backfill

A backfill may keep a quarter of the reserve for good, and splits stopped at an eighth, so all of them then failed. A split without history leaves only garbage, so it may now take its eighth beyond that quarter. Each leader admits 1/64 of the reserve in 7 s there, because admitting splits at full speed up to half of the reserve [had left a node stuck](k32-repeated-write-keeps-disks-full.md).

Three disks of 128 MiB were filled with small files, and other files then took a quarter of the reserve of 16 MiB. One process truncated files for 45 s. One run each:

| File size | Before | Now | Least free space now |
|---|---|---|---|
| 30 kB | 0 succeeded, 7 failed | 121 succeeded, 0 failed | 10.1 MiB |
| 120 kB | 0 succeeded, 7 failed | 28 succeeded, 0 failed | 10.1 MiB |

Mass truncations by 32 and 256 processes followed. They failed or timed out in both versions, and `rm -r` then freed the disks. Without the other files, three runs with 256 processes had no error and left no node stuck. `TestTruncationSplitsAnExtentOnFullDisks` passes.

History got no such allowance: no compaction frees it while its hold exists.

**What remains.** The snapshot itself still ends, so `fsck` does not finish if the disks stay full while files keep changing. The split is still refused under a snapshot, beyond that rate, and beyond three eighths of the reserve: `TestTruncationSplitsAnExtentWithHalfOfTheReserve` is an expected failure. Neither of these designs was built, because each changes the disk format:

| Design | Obstacle |
|---|---|
| A history without inline bytes for the hold of `fsck` | The comparison of replicas digests those bytes. |
| A truncation that stores only a new length | The key of an extent is its end offset, and its value holds the bytes. |
