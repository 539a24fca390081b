# K5: a snapshot of a whole machine

Known from the design of [the markers](../design/restored-disks.md). Narrowed, and still open.

**Symptom.** A node is rolled back without its markers noticing, while every peer that saw its later writes is down. It forms a majority that lacks them.

**Changes.**

- Both markers now name a sync before it is acknowledged. They trailed by 1 ms and 1 s, so after a crash of the process a rollback of the data disk within that time went unnoticed.
- The external marker is also synced before the acknowledgement. A power loss undid its last 0.2 s, which hid a rollback of the data disk into that time.
- A client that has seen a lost change [gets errors](n5-restore-reuses-inodes.md), and no longer the old state.
- A fence of a delegation log [waits for a slow witness](k7-fence-after-rollback.md).
- Without systemd a node had no marker directory, so a snapshot of its data disk alone went unnoticed. The default is now beside the credential.
- A running node that shared no range with it sent no heartbeat, so its knowledge was unused. Each start now publishes the [epochs](t31-added-node-retires-restored-cluster.md) that it has skipped. Any node that holds one marks the start as rolled back, and the node retires its store.

**What remains.** The rollback includes the marker directory, or lacks only writes during which that was stalled. Every disk of the live nodes is then in exactly the state that a power loss at the time of the snapshot leaves, with no later write. That majority must serve, so it serves here too, to every client that has not seen the lost writes. A client's evidence arrives after the election, which has overwritten the entries by then. Using it earlier would let one client's claim withhold votes.

**Cost.** Every sync of the log waits for one rename, and for a second one in parallel if there is a marker directory. One took 25 to 36 µs in the earlier measurement; this change was not measured. A stall of the system disk delays one sync by 0.1 s.

The marker's sync follows that of the log, because a marker that ran ahead would make every power loss look like a restore. In three alternating runs of `bench write-latency`, with 3 nodes and their markers on one busy ext4 disk, the median 4 KiB write took 0.94, 0.83 and 0.83 ms without it, and 1.62, 1.23 and 1.40 ms with it. Throughput was not measured.

**Tests.** `TestNodeKeepsAMarkerOutsideItsDataDirectoryByDefault` in `internal/verify/acceptance`. `TestNodeThatSharesNoRangeRevealsTheSnapshotOfAWholeMachine`, `TestBothMarkersNameEverySyncBeforeItIsAcknowledged`, `TestRollbackOfTheLastSyncBeforeAPowerLossIsDetected` and `TestSnapshotOfAWholeMachineWhileItsWitnessIsDown`, an expected failure, in `internal/cluster/node`.
