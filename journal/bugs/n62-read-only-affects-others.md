# N62: a read-only credential affects other clients

**Found by** an independent test of access control, and then by a review of every field that such a credential may send.

| Request | Effect | Fix |
|---|---|---|
| A watch with a forged `pending_change` | Other mounts ignored all real changes up to that version | Refused from a reader. For every role, the change must not be newer than its range. |
| A subscription that never acknowledges | A writer failed after 25 s | Once a writer has waited 5 s, no reader that lacks its change is renewed, under any client ID |
| A test of a key in another group | Took a lock, and with an old ID aborted the transactions of others | A reader's transaction has one group and at most 256 operations |
| `returns_value` | Stored copies of large values in an outcome | Refused from a reader |
| Holds | Could take all 4,096 of a range | 1,024 for one reader, and 3,072 for all |
| A survey with `offering_node_id` | Changed where a node looks for bytes | Needs the node role |
| Leases on long keys | Memory | No lease above 512 bytes |
| Sessions, pins and leases of long reads | Disk space, also of the reserve | 524,288 keys of one credential in one range. The leader counts its writes, and scans the range after each 65,536 (`kvserver/reader_quota.go`). |

**Cost.** A read-only mount that needs over 5 s to correct its kernel's cache loses its subscription, as if it were cut off.

**Still possible.** A reader can load the cluster. A new leader admits 65,536 further keys of it before its first scan.

**Tests.** `TestReaderThatNeverAcknowledgesFailsNoWrite`, `TestUncommittedChangeIsNotPublished`, `TestSessionsAndPinsOfAReaderAreLimited`, `TestReadersLeaveHoldsToOthers`, `TestNodesEnforceRolesOnRawRequests`.
