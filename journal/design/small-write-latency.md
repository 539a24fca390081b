# The latency of one small write

## Problem

A program that writes 4 to 128 KiB at a time runs at the speed of one commit. The goals were a median of 0.9 ms at 4 KiB and 1.45 ms at 128 KiB through the mount. **Both are missed.**

All figures are from six nodes and four mounts with TLS on one otherwise idle 32-core virtual machine with one disk, on fresh clusters, for 2 s per case. Medians of one build differ by about 10% between runs, and the first run on a new machine is slower.

## Where the time goes

Timestamps from `CLOCK_MONOTONIC` in every process, written to shared memory, gave these medians in µs. "Follower" is the faster one.

| Step | 4 KiB | 16 KiB | 128 KiB |
|---|---|---|---|
| FUSE request and reply | 95 | 110 | 171 |
| Mount: inspect the caller, build the request, return | 63 | 76 | 201 |
| Mount to leader | 122 | 145 | 357 |
| Leader: handler to worker | 42 | 49 | 86 |
| Leader to follower | 125 | 148 | 340 |
| Follower: reader to worker to the engine's log writer | 99 | 114 | 221 |
| Write and `fdatasync` | 278 | 319 | 631 |
| Follower to leader | 135 | 136 | 144 |
| Leader: reader to worker, which may wait for its own sync | 83 | 106 | 162 |
| Apply | 70 | 100 | 181 |
| Leader to mount | 103 | 106 | 84 |
| **Total** | **1,215** | **1,409** | **2,578** |

The final code, in two runs of 3 s on a new machine, had a p50 / p99 of 1.50 / 3.1 and 1.35 / 2.5 ms at 4 KiB, and 5.1 / 16.7 and 3.5 / 9.7 ms at 128 KiB. MooseFS, which does not sync, had 1.42 / 1.8 and 2.6 / 3.3 ms in an earlier series.

## Limits

Three concurrent `fio` jobs need 0.30 ms per synced overwrite of 4 KiB, 0.31 to 0.35 ms at 16 KiB, 0.50 ms at 128 KiB and 0.58 ms at 256 KiB. A small message takes 0.10 ms from one process's code to the next, with TLS, a system call on each side and the wakeup of an idle core.

- **4 KiB:** FUSE 0.095 + four messages 0.41 + sync 0.30 = **0.80 ms** with no other work. The rest, 0.4 ms, is spread over seven goroutine handoffs and code that runs with cold caches.
- **128 KiB:** FUSE 0.17 + two large messages 0.70 + two small ones 0.20 + sync 0.50 = **1.57 ms**. The goal lies below that, so it needs a commit in one round trip.

## Tried

| Change | 4 KiB p50, ms | 128 KiB p50 / p99, ms | Kept |
|---|---|---|---|
| Unchanged, over all runs | 1.23 to 1.45 | 2.8 to 3.5 / 8.9 to 10.1 (once 21) | |
| Without [the apply cache](apply-lookups.md) | 1.53 | | cache kept |
| Commit index sent at once ([replication-write-path.md](replication-write-path.md)) | 1.48 | 3.4 / 9.6 | no |
| `GOMAXPROCS` of 1, 4, 8 | 1.22, 1.28, 1.42 | 2.7 / 9.8 with 4 | no |
| Readers poll a busy socket for 0.3 ms, or 2 ms, before they block | 1.24, 1.72 | 2.9 / 9.2, 3.2 / 9.6 | no |
| The whole Go heap on huge pages | 1.34, 1.30 | 3.5 / 21, 2.8 / 9.0 | no |
| `GOGC=1000` | 1.41 | 3.4 / 9.5 | no |
| 2 MiB of zeros ahead of the log, not 256 KiB | 1.38 | 3.3 / 10.4 | no |
| Folds of 1 MiB, not 4 MiB | 1.35 | 3.4 / 7.6 | no |

Writing the engine's log with direct I/O, one system call per sync and no zeros after long writes, was built and tested too. In three alternating runs it gave 1.46, 1.23, 1.28 ms against 1.36, 1.21, 1.41 at 4 KiB, 2.9, 2.7, 3.1 against 3.2, 2.9, 3.5 at 128 KiB, and 56, 63, 70 MB/s against 68, 71, 68 for 64 writers. It was not kept. The other figures here and in [inline-threshold.md](inline-threshold.md) were taken with it. The original code had measured 6.1 ms at 128 KiB, but as the first run on a new machine, where the later code once took 5.1 ms.

I expected thread wakeups to dominate. With `GOMAXPROCS=1` a handoff wakes no thread, and that gained at most 0.08 ms, which also bounds what running rounds on the caller's goroutine could gain. Polling gained nothing, so a message's 0.1 ms is mostly work, not sleep.

`memmove` is 23% of the nodes' CPU time at 128 KiB, far more than the copies explain: it takes the page faults of a growing heap. Huge pages did not help, probably because the host's own faults remain. With `GOGC=1000` the heap grew to 2.4 GB, and 64 writers fell from 70 to 37 MB/s. These short runs on fresh clusters therefore probably understate a long-running node.

The 128 KiB tail is probably folds and flushes, whose writes share the one disk with the logs: without either, the [payload prototype](inline-threshold.md) has a p99 of 4.1 ms.

## Under load

Means in µs on the idle 32-core machine, from timestamps in every frame and queue, one run each at ab6568a with later changes to leases. 32 workers create, write and rename small files.

| Step | Separate directories | The same on tmpfs | One directory |
|---|---|---|---|
| Files/s | 3,386 | 4,209 | 876 |
| One commit, as the mount sees it | 2,380 | 1,648 | 1,874 |
| Each of four messages, of which the send call takes 37 | 152 to 196 | 181 to 228 | 111 to 176 |
| Leader's round that appends and sends | 167 | 176 | 152 |
| Follower's round, with the apply of earlier entries | 187 | 217 | 176 |
| From the append to its acknowledgement | 1,136 | 234 | 678 |
| ... of which one sync | 556 | 16 | 369 |
| Apply | 158 | 157 | 155 |

Six plain writers need 354 to 429 µs per sync of this disk, which has one queue. An append waits for half of the sync in progress and then for its own.

**No step dominates.** With no disk at all the rate rises by only a quarter. A file takes 5.6 ms of CPU time and 63 context switches in the ten processes, and a woken thread waits 60 µs for its processor although 40% of the processors are idle. The largest symbol in the profile has 7%.

These were tried on that machine, in one run of 1.5 s each, where the unchanged code gave 1.64 and 1.66 ms, and 3,058 and 2,974 files/s:

| Change | 4 KiB p50, ms | Small files/s |
|---|---|---|
| Profile-guided optimization | 1.63 | 2,988 |
| Raft rounds on the goroutine that posts the work, which removes four handoffs | 1.64 | 2,817 |
| `GOMAXPROCS=4` in the nodes | 1.67 | 2,440 |
| The heap touched in advance, on huge or small pages | 1.61, 1.59 | 2,582, 2,996 |
| The program's text on huge pages | 1.62 | 2,652 |
| All of them | 1.47 | 2,816 |

None was kept. I expected each to gain a tenth, and together they cut the CPU time per file from about 5.8 to 4.8 ms, but a worker waits for messages, syncs and wakeups, which they leave alone. In another series, pinning each process to three cores gave 1.19 ms against 1.38 and 1.66, and 2,941 files/s against 2,557. That is a property of ten processes on one machine, so `cluster start` does not do it. Reading and writing sockets with raw system calls (284f50d) was kept without a visible gain: 1.45 and 1.39 ms against 1.40 and 1.43.

## A round trip of 2 ms

Three nodes and one client machine with two cores each, whose tunnels add processor time and jitter. The round trip was set to 2 ms, and a TCP connect took 2.3 and 2.6 ms at the median in two series. Each cell of the first two rows is the median of 180 writes to files of 15 writes, in five alternating runs.

| p50, ms | Two round trips (the product) | One round trip (prototype, bc71e49) |
|---|---|---|
| 4 KiB | 7.1, 8.2, 7.2, 8.0, 7.9 | 3.9, 3.8, 4.4, 4.6, 3.8 |
| 16 KiB | 8.1, 7.9, 8.4, 8.0, 8.1 | 4.6, 4.1, 3.9, 3.9, 3.9 |
| 4 KiB, one growing file, just after the cluster started | 8.5, 7.1, 11.7 | 8.7, 7.5, 5.7 |
| 128 KiB, likewise | 14.8, 14.7, 11.9 | 17.7, 17.8, 13.3 |
| 4 KiB on one 32-core machine | 1.38, 1.43, 1.59 | 1.23, 1.26, 1.40 |
| 128 KiB on that machine | 2.79, 2.61, 3.24 | 2.30, 2.47, 2.73 |

A program that writes 8 KiB at a time therefore gets about 1 MB/s at this distance, and a handoff with 16 KiB writes 0.9 to 1.6 MB/s. The limit for two round trips of 2.6 ms, a sync and a FUSE request is 5.6 ms, of which the product reaches 71%.

## A commit in one round trip

The design is CURP's. The client sends the transaction to all three replicas. The leader orders and evaluates it at once and syncs its log. Each follower syncs it as a witness record, unless it holds an uncommitted record of the same group from another request. The client returns when **all three** have answered, and otherwise waits for the ordinary commit. A new leader replays the records of a witness before it serves; the outcome table already makes that exactly-once.

The prototype has those messages and syncs, and the ordinary commit behind them, but none of the checks. It is an upper bound, and it is unsafe. It **halves the latency of short bursts across a network**, and gains 11% on one machine, which still misses 0.9 ms. The growing file gained nothing across the network. I did not find the cause; the prototype doubles each replica's syncs and bytes, and waits for the slowest of three, which those small machines may not have absorbed.

It was removed, because of what else must change:

- The leader must evaluate a command before it commits. Today only apply evaluates, and every reader sees only applied state.
- A replay must give the same result, but timestamps are assigned at apply and `stat` exposes them. They would have to come from the request.
- A read must wait for the acknowledged but uncommitted writes of its group, and splits and membership changes must drain the witnesses.
- The client sends three copies, and the slowest of three syncs counts, not the second.
- A witness learns of a commit two round trips after the record arrived, and one writer's next record arrives after one. By CURP's rule every second write to a file would conflict, so records would need an order per client, which the replay must keep.
