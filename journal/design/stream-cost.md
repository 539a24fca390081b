# The cost of a delegated write

## Problem

A 16 KiB write made 263 system calls and 103 context switches, and 64 streams had fallen to 0.87 of c351041. **No target is met.** The last column is the scorecard of 9c8e440 on an idle machine. It has changes 1 to 3 below and the parallel marker.

| Handoff | Target | 9c8e440 |
|---|---|---|
| 1 × 16 KiB | 2.2 | 1.36 |
| 1 × 128 KiB | 1.8 | 1.2 |
| 64 × 16 KiB | 2.5 | 1.19 |
| 16 × 1 MiB | 1.7 | 1.08 |

## Changes

Six nodes and four mounts share 32 cores and one virtual disk. Except in row 5, the machine had a load average of 40 to 100, so only the counts and the pairs mean anything. Counts are per write.

| | Change | Load | Before | After |
|---|---|---|---|---|
| 1 | A node stores the calls of all clients in batches (`rpc.HandleBatches`) | 64 × 16 KiB, one run | Nodes: 917 µs of CPU, 4.1 write calls | 772 µs, 2.6 |
| 2 | A delay that all nodes share keeps the spare | The same | 7.3 disk bytes per byte | 6.2 |
| 3 | No goroutine for a call (`rpc.Client.StartCall`) | 1 × 16 KiB on tmpfs | Mounts: 911, 799 µs; 15.4, 17.0 switches | 660, 729 µs; 12.1, 10.9 |
| 4 | Records reuse memory | 64 × 16 KiB | Page faults were 7 to 10% of the mounts' profile | Not measured alone. Short runs still had 4.5 to 5.4 faults. |
| 5 | Concurrent writes above 512 KiB are staged directly | 16 × 1 MiB, idle machine | 350, 397, 380 MB/s; 3.5 disk bytes per byte | 463, 500, 503 MB/s; 1.5 |
| 6 | A record enters the write-ahead log during the previous sync | 64 × 16 KiB, both builds at once | 41.2, 45.7, 53.9 MB/s | 44.9, 48.4, 57.5, for 5% more CPU in the nodes |

Row 5 timed a prototype that staged every such write, and also had the limit of one call below. One stream keeps its log, because staging has 1.7 times its latency. The threshold of three concurrent writes was not tuned.

Change 1 first ran one batch at a time, with its sync. A record that arrived meanwhile missed the sync that Raft had queued, and waited for a third. Change 6 corrects that.

## What did not help

| Attempt | Result |
|---|---|
| One call in flight per node, so that a client batches | 89, 97, 100 MB/s against 123, 143, 143 on the idle machine. A record waits for two more syncs. |
| Two calls in flight | No less CPU time |
| `GOMAXPROCS=4` | No change on the idle machine |
| Ignoring the request's context for 20 ms, which saves its two timers | Within the noise in five pairs |

## What limits it now

I expected the scheduler to be the limit, because it leads the profile. For many streams the disk is.

- **64 streams.** On the idle machine, both variants of the first attempt made 16,000 to 20,000 disk requests a second. On tmpfs the same build gave 162, 266 and 277 MB/s. The bytes alone bound it near 330 MB/s, by calculation: 3.8 written per byte and one read, on a disk that moved 1.8 GB/s. The target is about 300.
- **One stream.** A write makes 18 disk requests, of which 5.2 are flushes. Each of three nodes writes and flushes its log and its marker, and ext4 without a journal also writes the inode in over half of the syncs. Even on tmpfs it reaches only 15 MB/s, about twice c351041 on the disk. Four thread wakeups of 30 to 70 µs are in series: the mount, the node, the mount and the program.

[The floors of small writes](small-write-floors.md) measures what removing each of these costs would gain. Not tried: reading FUSE requests through the network poller.

## Programs

Seconds to write 40 MB (`pigz`: about 31), on the loaded machine, with both builds at once. There are two runs.

| | `cp` | `shutil.copyfile` | `awk` | `zcat` | `pigz` | `rsync` |
|---|---|---|---|---|---|---|
| c351041 | 0.34, 0.49 | 3.6, 3.3 | 15.5, 21.4 | 8.2, 7.7 | 2.9, 2.2 | 1.5, 1.3 |
| All six changes | 0.23, 0.46 | 3.2, 2.7 | 12.1, 12.8 | 4.2, 8.3 | 2.1, 2.4 | 1.7, 1.3 |

**`sendfile` takes 6 to 14 times as long as `cp`, against a target of 4.** The kernel waits for each 64 KiB, so the target needs a durable write in the time that `cp` takes for 256 KiB. Only committing ahead of the kernel would avoid that round trip, and [a signal then leaves bytes that the call did not report](ordinary-programs.md#not-built). It was not built.
