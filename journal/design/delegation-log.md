# The log of a delegation

## Problem

A delegated write should cost one round trip and one sync. Its record must stay recoverable through crashes, snapshots, moves and restored disks, although Raft never sees it.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Who owns the records? | The node. A sweep drops them once the closing is committed. | The replica: a snapshot after a missed split, or a lost table, removes the key of a log that is still open. |
| How does a move wait? | Apply opens no log while the range has a learner, and the leader waits for the open ones before it proposes the joint change. Each node sees the learner and asks for the return itself. | A veto at apply, which was the plan: a replica that lacks rows skips commands, so it could not repeat the decision. |
| What does a restarted node do with older logs? | It refuses their records and labels its replies. A fence takes two intact nodes at once, restarted ones after 100 ms, and a copied disk only with both others. | Answering "lost": after three directories are copied together, the file would be unreadable for good. |
| How is a record found after a crash? | A row of about 100 bytes names its data in the write-ahead log. | Replaying records from that log: the engine would need a second recovery path, for the 3 to 7% below. |

One case remains open, as it does for Raft: a rollback that no marker and no peer's write counter reveals, while the only other node with the record is silent for 100 ms.

## Measurements

Three nodes with TLS on one idle 32-core virtual machine with one disk. The load is that of `BenchmarkAppend` in `internal/kv/recordlog`, with fixed counts, 1 to 5 s per case: logs only, without FUSE or checkpoints. Each cell has three alternating runs. The floor is a plain TCP round trip and a synced overwrite on two of three servers, without group commit.

| Variant | 1 × 4 KiB, p50 µs | 1 × 128 KiB, p50 µs | 8 × 16 KiB, MB/s | 64 × 16 KiB, MB/s | 64 × 128 KiB, MB/s | Kept |
|---|---|---|---|---|---|---|
| Floor | 470, 490, 550 | 730, 680, 800 | 117, 115, 106 | 161, 161, 157 | 464, 436, 444 | |
| First version | 803, 722, 790 | 1302, 1247, 1380 | 75, 82, 73 | 212, 213, 180 | 340, 347, 283 | |
| A: every released segment is reused | 715, 703, 748 | 1250, 1213, 1275 | 87, 89, 84 | 252, 252, 250 | 514, 508, 490 | yes |
| A, and 32 calls in flight per node, not 4 | 733, 726, 793 | 1130, 1297, 1188 | 98, 93, 91 | 316, 300, 288 | 529, 488, 522 | yes |
| A, and a sync wakes all waiters at once | 774, 769, 779 | 1229, 1212, 1252 | 89, 85, 84 | 254, 250, 249 | 514, 508, 485 | no |
| A, and callbacks instead of a goroutine per call | 735, 735, 772 | 1177, 1280, 1348 | 89, 86, 84 | 262, 236, 241 | 536, 482, 484 | no |
| A, and `RWF_DSYNC` instead of `fdatasync` | 721, 786, 715 | 1030, 1167, 1277 | 95, 82, 86 | 277, 259, 252 | 554, 501, 500 | no |
| A, without the rows of records and `statfs` (unsafe) | 700, 705, 680 | 1119, 1188, 1159 | 94, 93, 90 | 277, 263, 265 | 541, 484, 523 | no |
| A, without the [marker's rename](restored-disks.md) (unsafe) | 676, 683, 673 | 1135, 963, 1191 | 97, 88, 98 | 272, 255, 269 | 508, 486, 515 | no |

The write-ahead log kept 12 spare segments and deleted the rest. Records keep dozens alive and release them together, so new segments were continually filled with zeros. The variants had no limit on spares or on bytes in flight. The committed code deletes surplus spares after 10 s and allows 4 MiB in flight per node, and was not timed again.

I expected the goroutine handoffs and the queue at the log's write lock to matter, and fewer, larger calls to be faster. None of that held. **One writer misses the floor by 45% at 4 KiB and 70% at 128 KiB.** The rows and the rename explain about 60 µs of the 230. The rest was not attributed; TLS, the parity of frames and the server's handoff to a worker are the candidates.

The first record of each log waited 230 ms, until a tick told the followers that its key was committed. That commit index is now sent at once.
