# T239: a revoked mount kept serving an open snapshot file

**Found by** an independent test. 40 s after `credential revoke`, `pread` of an open file below `.snapshots` still returned the bytes that it had read before. A live file gives `EIO`.

**Cause.** Snapshot files use the page cache, and `dropDeletedPages` (`fs/mount/snapshotdir/deletion.go`) dropped their pages only for `ESTALE`.

**Fix.** It drops them after every permanent error of the client, which includes a restored cluster. They stay readable until the next sweep.

**Tests.** `TestMountWithoutAccessDropsSnapshotPages`, and `revoked_mount_reads_snapshot.py`, which now gets `EIO`.
