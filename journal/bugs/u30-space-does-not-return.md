# U30: the space of deleted files does not return

**Open.** Found by an independent test, in two forms. A third, truncation on full disks, is [fixed](u23-rewrites-fill-disks.md).

- 4,000 files of 100 KiB were deleted while another file got 200 KiB/s. After 180 s, `df` had not fallen. Without that load it fell within 30 s.
- A snapshot followed `rm -r` by 1 s. It was empty, and retained all 192 MiB.

**Cause,** as the tester read it. Small files are rows of the engine. Their tombstones are compacted only if the engine has logged under 1 MiB in 10 s (`storage/payload/idle.go`), or less than one reserve is available (`usage.go`). In the second form, `fs/maintenance/garbage.go` selects the retaining snapshot by the timestamp of the garbage record, which follows the orphan's reclamation.

**No fix has been tried.** Candidates: compact by the number of deleted bytes, whatever the load. Give the garbage record the timestamp of the last unlink, after which no snapshot can name the inode.

**Expected failure.** `deleted_small_files_keep_space.py` and `snapshot_retains_earlier_deletions.py`.
