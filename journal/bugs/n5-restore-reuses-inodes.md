# N5: a restore of the cluster reuses inode numbers

Found by an independent test of the operator's procedures.

**Symptom.** A mount outlived the restore of a stopped cluster, and created files from its old block of inode numbers. The restored counter handed that block out again, and later creates overwrote 10 of 10 synced files.

**Cause.** A create wrote the inode's keys unconditionally, and nothing told a client that the cluster had gone back.

**Fix.**

- A create is conditional on the absence of its inode, and takes another block if the number is in use.
- Each range counts its commands, and remembers the last one of each of its 8 most recent proposers. A proposer's ID is random for each start of a node. A leader names its last command in each response, and the client returns the last one that it has seen for the group. If the leader lacks that command after a linearizable read, the client fails every later call with EIO. A range that `node recover` has replaced is exempt, because its loss was accepted.

| Rejected evidence | Why |
|---|---|
| Timestamps, or the epoch | The restored cluster passes them with its first write. |
| Raft term and index | The restored cluster elects the same term, and reaches the same index. |
| The session's key | Absent after an expiry too. |
| A node's write counter | Says nothing about what a majority kept, and the next leader may be a node that the client never called. |

**Cost.** About 35 bytes in each request and response, 10 in each command, up to 130 in a range's state, and one more key lookup in a create. None was measured in time. A client notices the restore at its next call to a range whose later state it has seen, or else at its next heartbeat, within 2 s.

**Earlier proposers.** At first a range forgot them, and accepted any command that was older than its 8. After 20 restarts, the client of the test wrote to the restored cluster without an error. Refusing such commands would fail every idle client instead. A proposer that leaves the state now becomes a row of about 30 bytes in the range's first group, which a split copies and nothing deletes. The answer is therefore exact.

**Tests.** `TestCreateSkipsInodeNumbersInUse`, `TestClientThatHasSeenALostStateFailsUntilItIsReplaced`, `TestIdleClientOutlastsASplitAfterManyRestarts` and `TestIdleClientOutlastsManyRestartsAndSplits` in `internal/fs`.
