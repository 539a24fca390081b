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

## A commit in one round trip (not built)

A write crosses the network four times in series. At a round trip of 2 ms that is 4 ms + 0.9 ms, and two crossings would give about 2.9 ms, 1.7 times the rate of one writer. On one machine it would save about 0.25 ms at 4 KiB and 0.6 ms at 128 KiB.

The design is CURP's. The client sends the transaction to all three replicas. The leader orders and evaluates it at once and syncs its log. Each follower syncs it as a witness record, unless it holds an uncommitted record of the same group from another request. The client returns when **all three** have answered, and otherwise waits for the ordinary commit. A new leader replays the records of a witness before it serves; the outcome table already makes that exactly-once.

It was not built because of what else must change:

- The leader must evaluate a command before it commits. Today only apply evaluates, and every reader sees only applied state.
- A replay must give the same result, but timestamps are assigned at apply and `stat` exposes them. They would have to come from the request.
- A read must wait for the acknowledged but uncommitted writes of its group, and splits and membership changes must drain the witnesses.
- The client sends three copies, and the slowest of three syncs counts, not the second.
