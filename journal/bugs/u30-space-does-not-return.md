# U30: the space of deleted files did not return

Found by an independent test, in two forms. A third, truncation on full disks, is [fixed elsewhere](u23-rewrites-fill-disks.md).

## Small files under a steady load

**Symptom.** 4,000 files of 100 KiB were deleted while another file got 200 KiB/s. After 180 s, `df` had not fallen. Without that load it fell within 30 s.

**Cause.** Small files are rows of the engine. Their tombstones were compacted only if the engine had logged under 1 MiB in 10 s, or less than one reserve was available. A light load causes no compaction by itself.

**Fix.** A busy engine makes the same pass, for at least 16 MiB of garbage. A pass rewrites every table, so the next one follows after ten times its duration, or once a quarter of the tables is garbage. `df` now falls from 390 to 32 MiB within 15 s.

**Cost.** A busy engine flushes its memtable every 10 s. Passes for little garbage take up to a tenth of the time of one compaction thread, and the others write at most three bytes for each that they free. The effect on throughput was not measured. As on an idle node, garbage stays while it is below both 2% of the tables and 1/32 of the free space.

**Tests.** `TestEngineFreesDeletedKeysUnderALightLoad`, `deleted_small_files_keep_space.py`.

## A snapshot just after a removal

**Symptom.** A snapshot followed `rm -r` by 1 s. It was empty, and retained all 192 MiB.

**Cause.** The retaining snapshot was the newest before the garbage record, which follows the orphan's reclamation.

**Fix.** It is now the newest of those in which the file has a name, which the collector reads in the snapshot itself. If that read fails, the snapshot retains the chunks. `fsck` no longer reads the chunks of a snapshot's nameless files.

**Rejected.** The timestamp of the last unlink would have to pass through the released extents, which is a change of the disk format.

**Cost.** One read for each garbage record with a chunk that is older than a snapshot, and one more for each snapshot without the name. Bytes that were overwritten or truncated in the second or so before a snapshot are still retained by it: their file has a name there.

**Tests.** `TestSnapshotRetainsNoChunksOfAFileThatItDoesNotName`, `snapshot_retains_earlier_deletions.py`.
