# T239: a revoked mount keeps serving an open snapshot file

**Open.** Found by an independent test. 40 s after `credential revoke`, `pread` of an open file below `.snapshots` still returned the bytes that it had read before. A live file gives `EIO`. Only cached pages were tried.

**Cause,** as the tester read it. Snapshot files use the page cache, and `dropDeletedPages` (`fs/mount/snapshotdir/deletion.go`) drops their pages only for `ESTALE`.

**No fix has been tried.** Candidates: drop them at a revocation too.

**Expected failure.** `revoked_mount_reads_snapshot.py`.
