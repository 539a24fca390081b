# U24: a stalled marker directory hid a rollback

Found by an independent review of the documented limits.

**Symptom.** With the marker's filesystem frozen, a `mkdir` succeeded. After a rollback of only that node's data disk, with its witness down, two nodes served a tree without the directory.

**Cause.** A sync of the log waited 0.1 s for the marker, and no later sync waited while that write was stuck. Errors were only logged, in four more cases: a failed write, a deleted directory (the open file still took writes that no start would find), a failed creation at the start, and a failed read at the start, after which the node overwrote the proof.

**Fix.** A sync of the log ends only when the marker has its position. A failed write is repeated every 0.2 s, and creates the directory again if necessary. A marker fault therefore is a stalled log, for which the rules existed: the node gives up its leadership, and after 10 s its heartbeats and connections. A start that cannot read or write the marker fails. A node that is closed during a failure stops its replicas before it lets the sync end.

A stalled node answers no request, so it gossips the cause in its record. Nodes refuse unknown fields, so that raised the wire version to 5.

**Rejected.** An exit at the first error would leave `status` without the cause, and a transient error would cost a restart.

**Cost.** System disks that stall together now stall the cluster. One run on a machine with a load average of about 80, with three nodes and three writers of 4 KiB and 1 MiB files, in which one marker was frozen for 20 s:

| | Calls | Longest call | Errors |
|---|---|---|---|
| Before, 6 s | 770 | 0.08 s | 0 |
| Frozen, 20 s | 1,880 | 0.80 s | 0 |
| After, 6 s | 458 | 0.63 s | 0 |

A healthy marker gets the same writes and syncs as before.

**Tests.** `TestFaultyMarkerIsTheFailureOfOneNode`, `TestNodeWithAFailingMarkerCanStopAndCannotStart`, `TestDeletedMarkerDirectoryIsReplacedBeforeTheNextAcknowledgement`. `TestStalledMarkerDelaysEverySync` and `TestUnwritableMarkerDirectoryRefusesTheStart` replace two tests that required the former behavior.
