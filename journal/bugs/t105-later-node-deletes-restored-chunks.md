# T105: a later node deleted chunks of the restored cluster

Found by a review of [T31](t31-added-node-retires-restored-cluster.md), and shown in a cluster in one process.

**Symptom.** A file was truncated after the backup. After the restore it gave `EIO`, in 5 of 5 runs in which the gossip of the later nodes was lost.

**Cause.** Those nodes held the inode's range, with the garbage record, and the restored ones held the chunks. Only gossip and heartbeats compared the histories, so the deletion was served.

**Fix.** Each request of a node names the receiver's epoch, as a heartbeat does. A receiver that never had that epoch refuses it.

**Cost.** 10 bytes and two read locks in each request between nodes. Not measured in time.

**Test.** `TestMaintenanceOfLaterNodesDeletesNoChunkOfTheRestoredCluster` in `internal/cluster/node`.
