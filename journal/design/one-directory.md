# Creates in one directory, and a quiet client beside them

**Targets.** 2.5 times the creates/s, and queues that are fair among clients. **The rate is missed: it rose by about 1.1 times.** A quiet client's create takes 2.0 to 2.9 times as long as alone, instead of 6 to 7.

**Method.** 256 workers of four sessions on three nodes, and a fifth session that creates a file every 13 ms for the first seconds. Two series of three alternating runs, at loads of 30 and 58 on 32 cores.

| | Before | After |
|---|---|---|
| Creates/s, first series | 10,122, 11,173, 10,773 | 10,898, 11,936, 11,448 |
| Second series | 8,754, 8,742, 8,091 | 9,836, 8,224, 10,068 |
| The quiet client's median, ms; about 3 alone | 19 to 26 | 7 to 10 |
| A follower's CPU time per create, µs | 75 to 97 | 95 to 123 |

The leader's CPU time per create did not change: about 250 µs in the first series. Raft already gave concurrent creates one append and one sync, so further batching had nothing to share. Half of an apply was the search of the memtables for three absent keys.

## Changes

| Change | Gain |
|---|---|
| `mvcc.Cache` holds the keys of the last second instead of 32, and serves reads. Each entry has the number of its last write, so a snapshot uses only entries that it would have read. | The leases after a commit fell from 13% of the leader's CPU time to 9%. The rate did not change. |
| A read of cached keys takes no engine snapshot | Closing one plans compactions under the engine's mutex, for about 8 µs. |
| A batch of 16 or more commands is decoded, and its keys are read, in parallel and before the write lock | With the cache: 1.15, 0.65 and 1.07 times, at a load of 80. |
| A busy sender gets a share of 64 commits in progress while the range has a quiet one | The quiet client's median fell from 29 to 31 ms to 14 to 18, at a load of 65. |

The credit scheduler orders only payloads, so it gave commits no fairness. Reads and distributed transactions still have none.

## Not kept

- **Calling a sender quiet when it has no commit in progress.** The workers of a busy one complete together, so it looked quiet too. That cost 12 to 17% of the rate. Its commits must now not overlap.
- **A limit on the proposals of one Raft round**, by reasoning: the worker would admit the whole backlog during one sync.

## What remains

A create is two requests, because a lookup precedes it. The workers probably move through each stage together, since a batch completes all its proposals at once. A smaller `maxApplyBatchBytes` could overlap the stages, and was not tried.

## One log

`bench append --workers 300 --duration 5s` ran on 30 mounts and three nodes on tmpfs, which shared four busy cores. The builds alternated.

| Build | Appends/s | Nodes, µs of CPU time per append | Mounts |
|---|---|---|---|
| c351041 | 2,411; 2,808; 3,457 | 484; 371; 310 | 1,173; 998; 886 |
| Shortly after bdfb4033 | 2,624; 2,472; 3,701 | 372; 362; 282 | 1,153; 1,218; 907 |

The rate is unchanged, against a target of 2.5 times. The mounts took three quarters of the CPU time, which includes the verification, so this machine cannot show the leader's limit.
