# T152: later nodes acknowledged delegated writes during a restore

Found by an independent test of the fix of [T31](t31-added-node-retires-restored-cluster.md).

**Symptom.** After all later nodes had logged `serving no request`, a mount's writes through an open descriptor succeeded for 14 to 15 s, in the history that the restore would discard.

**Cause.** Only range requests checked for a pending restore. An append to a delegation's log is acknowledged without one.

**Fix.** It makes the same check.

**Cost.** One read lock for each batch of appends. Not measured.

**Test.** `TestMajorityThatJoinedAfterTheBackupAcknowledgesNoLogRecordBesideARestoredNode` in `internal/cluster/node`.
