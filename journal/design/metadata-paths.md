# Lookups, stats and small files

**Problem.** With read leases alone, `ls -l` of 10,000 entries took about 10 s, and a first `stat` from another mount ran at about 12,000/s. The targets were 0.65 s and 52,400/s.

Machines A and B are those of [fuse-transport.md](fuse-transport.md). Clusters have six nodes and four mounts. Each cell has three runs.

## What each change gained

`ls -l` of 2,000 entries on B, from a mount that has just started. Each row adds one commit.

| Change | Seconds | Why |
|---|---|---|
| Before | 6.6, 6.1, 5.9 | Six requests and two round trips per entry |
| Own FUSE workers | 4.2, 4.1, 4.3 | |
| No stat key in the lookup of a directory | 4.8, 4.5, 4.6 | No gain here. It saves a round trip per path through a directory that is being changed. |
| `security.selinux` is unsupported | 2.6, 2.7, 2.8 | `ls` stops asking, which leaves three requests and one round trip |
| Prefetch | 1.00, 0.67, 0.55 | Two round trips per 256 entries |
| One worker for a sole caller, without polling | 0.84, 0.84, 0.92 | |
| Leased lookups without allocations, timers or inspection | 0.84, 0.81, 0.79 | Hidden by B's wakeups; see the next table |
| Polling while wakeups are slow | 0.34, 0.35, 0.35 | |

On A, where each column is a separate session:

| | Own workers | Up to the prefetch | Up to the prefetch of changed names | Final |
|---|---|---|---|---|
| `ls -l`, 10,000 entries, s | 10.4, 9.7, 9.8 | 2.4, 2.1, 2.0 | 1.4, 1.1, 0.71 | 1.02, 0.93, 0.78 |
| First `stat` after the small files, thousands/s | 10, 12, 13 | 19, 15, 13 | 40, 18, 14 | 32, 39, 40 |
| `stat` at depth 11, µs | | 613, 598, 654 | 185, 190, 176 | |
| Small files/s, separate directories | 2,020, 2,480, 2,340 | 2,730, 2,830, 2,330 | 2,620, 2,640, 2,770 | 2,810, 2,670, 2,830 |
| Small files/s, one directory | 665, 680, 705 | 684, 725, 663 | 822, 855, 860 | 816, 874, 873 |

## Prefetch of attributes

Two missed lookups of files in one directory within 100 ms start a prefetch. A scan names the next 256 entries, or all of a small directory, and one batch takes leases on their entries and inodes. Reaching the middle of a window starts the next. The trigger is the lookup and not the listing, because programs also stat names that they already know, and a plain `ls` stats nothing.

The prefetch only fills the lease cache, so it adds no rule about visibility. When fewer than an eighth of a window's entries are used, the number of misses that starts the next one doubles.

It exposed a limit in the lease table: its shards were chosen by group, so one directory could have only 2,048 leased entries.

## Prefetch of changed names

The kernel holds a directory's lock across the lookups and the request of a create or a rename. A small file made three round trips for lookups under that lock. Now the lookup of a busy directory, which comes before the lock, reads the caller's paths from its memory and leases those names in one round trip. By itself this took one directory on A from 797, 768, 742 to 879, 895, 916 files/s. Separate directories did not change beyond the noise.

## Replica moves

The `stat` benchmark gave 41,000/s on a new cluster, but usually 13,000 to 21,000/s just after the small files. A trace of refused leases showed the cause: a few megabytes of inline data made the planner move metadata replicas, and each move suspends the range's leases. A metadata replica now weighs at least 32 MiB.

## Limits

| Case | Limit | Calculation |
|---|---|---|
| `ls -l` | 0.53 s, without the work of `ls` | 30,000 requests at the 17.5 µs of an empty request on A |
| First `stat` | 61,000/s (58,000 to 66,000) | The same benchmark against a server that does nothing; four requests per call |
| One directory | 4 / (2 × commit time) | The kernel admits one create or rename per directory and mount, and each is a commit. At 2 ms that is 1,000/s, and 2,490/s needs less than 0.8 ms. |
| Separate directories | 32 / (3 × commit time) | 32 workers, each of which waits for a create, a write and a rename. 7,500/s needs less than 1.4 ms under that load. |

`ls -l` reaches 57% of its limit and the first `stat` 63%. In a profile of `ls -l` on B, reads and writes of the FUSE device took 55% of the serving thread's CPU time, and decoding and the handlers 45%. Two extra system calls remain in the handlers: the invalidation in each `stat` ([kernel-cached-sizes.md](kernel-cached-sizes.md)), and the inspection in each repeated lookup of a file. The `stat` benchmark also misses about eight times per directory before the prefetch arrives.

A small file is now 15 requests, three commits and two reads. In the profile of separate directories, the nodes used about 5 ms of CPU time per file, a quarter of it to apply commands, and 6% to serve reads. `tar -x`, `git add` and `rm -r` are likewise bound by commits: `tar -x` as root makes over five per file.

## The second round of changes

2d8ef58 against d12d2b3 on A, in three alternating runs of 2 s per case on fresh clusters. The later commit also has the new write-ahead log. **Every target is missed, and none reaches 85% of its limit.**

| Case | Before | After | Target | Limit | Fraction |
|---|---|---|---|---|---|
| Small files/s, separate directories | 2,504, 2,979, 2,834 | 3,330, 3,417, 2,914 | 7,480 | 8,000 | 42% |
| Small files/s, one directory | 781, 921, 851 | 890, 889, 817 | 2,490 | 2,600 | 34% |
| First `stat`, thousands/s | 39.5, 40.8, 40.3 | 49.5, 45.9, 40.2 | 52.4 | 61 | 75% |
| `ls -l`, s | 1.06, 0.91, 0.88 | 0.98, 1.02, 0.95 | 0.65 | 0.46 | 47% |
| 64 appenders, thousands/s | 20.5, 23.2, 22.9 | 25.6, 25.6, 24.4 | 28 | 51 | 50% |
| 4 KiB write, p50 in ms | 1.50, 1.41, 1.46 | 1.39, 1.45, 1.40 | 0.9 | 0.80 | 57% |
| Handoff with 16 KiB writes, one worker, MB/s | 6.9, 7.5, 6.8 | 9.0, 9.0, 8.6 | 17 | 18 | 50% |
| Reads of 32 KiB, MB/s | 327, 382, 353 | 412, 376, 381 | 480 | 1,330 | 29% |

- **Separate directories:** a commit is 1.5 syncs of 0.354 ms, as six writers get them, and four messages of 0.1 ms. A file is three commits and 14 requests of 0.085 ms, so 3.98 ms for each of 32 workers.
- **One directory:** each of four mounts holds the kernel's lock for two commits of 0.70 ms and five requests of 0.03 ms per file.
- **`ls -l` and reads:** `BenchmarkEmptyRequest` takes 15 µs and `BenchmarkEmptyRead` 25 µs on A. Those times match a caller and a server on one processor. The real server runs on another: a quarter of a request's 32 µs is the interrupt that wakes the caller, and the handlers take about a fifth. [Forcing them together](fuse-transport.md) failed on this kernel.

[small-write-latency.md](small-write-latency.md#under-load) has the trace of a commit and the attempts on it.

## Rejected

- **Answering a negative lookup from a guess** when the create or rename will check it again. The mount cannot prove that a lookup is the last of its call: a symbolic link on another filesystem can lead through the same names. A wrong guess there is a wrong `ENOENT`.
- **Updating the lease cache with the client's own writes.** It would cache the entry but not the inode, and the lookup needs the round trip for either. [Leases that a commit returns](writer-leases.md) replaced this later.
- **A lease on all entries of a directory.** It would remove the two remaining reads of a small file in a private directory, but add a second lease lookup to every write, and do nothing for a shared directory. [It was built later](writer-leases.md).
- **A missed lookup waits for the prefetch in progress.** It gave 34,000 to 41,000 first stats/s on A, against 28,000 to 40,000 without, in nine runs each. That is within the noise.
- **No inspection of the caller for any unbound name.** Appenders then shared kernel inodes, because the kernel forgets each replaced node and so unbinds the name. A directory that has had an appender now keeps the inspection.
- **Several kernel inodes for one directory**, to get around its lock. It breaks `getcwd` and inotify, and turns each rename into one across directories, which the kernel serializes per mount.
- **Committing a create outside the directory's lock.** If `CREATE` fails with `ENOSYS`, the kernel sends `MKNOD` under the lock and `OPEN` after it, and the commit could move to `OPEN`. The trace of one directory predicts 1,500 files/s, because the rename still commits under the lock. But every create on the mount would pay another request, inotify would report files that then fail to exist, and an `O_CREAT` that loses a race would hold a kernel inode for the wrong file. Not built.
