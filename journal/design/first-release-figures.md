# The figures of the first release

One machine, three copies, and no write delegations. [Performance](../../docs/performance.md) has the current figures.

## Figures

Commit a000332 ran with 6 nodes, 4 mounts and default settings, including TLS and three replicas. All processes shared one otherwise idle virtual machine: 32 AMD EPYC cores, 125 GiB, Linux 6.18 and one ext4 disk. Each figure is from three runs on fresh clusters. MB and GB are decimal. The machine's host was shared, so compare ratios within one table, and read the ranges.

The two handoffs with 16 KiB writes come from `nereid bench`. **The other figures of this table come from an external harness**, with the [definitions below](#cases). The commands in the last column measure the same cases, but did not produce those figures.

| Case | Median | Range | `nereid bench … DIR/mnt/*` |
|---|---|---|---|
| Handoff, 8 workers, 4 MiB writes, GB/s | 0.327 | 0.260 to 0.363 | `handoff --sync --workers 8 --file-size 512MiB` |
| The same without `O_SYNC`, GB/s | 0.402 | 0.293 to 0.456 | `handoff --workers 8 --file-size 512MiB` |
| Handoff, 1 worker, 4 MiB writes, GB/s | 0.211 | 0.191 to 0.234 | `handoff --sync --workers 1 --file-size 512MiB` |
| Handoff, 64 workers, 16 KiB writes, MB/s | 82.0 | 74.1 to 93.4 | `handoff --sync --workers 64 --file-size 4MiB --write-size 16KiB` |
| Handoff, 1 worker, 16 KiB writes, MB/s | 8.13 | 7.20 to 8.43 | `handoff --sync --workers 1 --file-size 16MiB --write-size 16KiB` |
| 4 KiB write, p50, ms | 1.52 | 1.22 to 1.76 | `write-latency --write-size 4KiB` |
| 4 KiB write, p99, ms | 3.13 | 2.23 to 3.35 | `write-latency --write-size 4KiB` |
| 128 KiB write, p50, ms | 2.77 | 2.43 to 3.31 | `write-latency --write-size 128KiB` |
| 128 KiB write, p99, ms | 6.08 | 5.12 to 6.91 | `write-latency --write-size 128KiB` |
| Appends/s, 64 appenders | 24,600 | 20,700 to 26,000 | `append` |
| Small files/s, separate directories | 3,390 | 2,470 to 3,450 | `small-files` |
| Small files/s, one directory | 870 | 714 to 946 | `small-files --shared-directory` |
| First `stat`, calls/s | 47,600 | 34,600 to 48,400 | `stat` |
| `ls -l`, 10,000 entries, s | 0.921 | 0.912 to 1.11 | `list` |
| Sequential read, 32 KiB calls, MB/s | 406 | 351 to 411 | `read` |

Nereid makes every write durable, so the first two rows measure the same work twice.

| Case | Median | Range |
|---|---|---|
| Go client, 1 GiB (`nereid bench client-stream`), write / read, MB/s | 772 / 2,340 | 209 to 935 / 1,400 to 2,440 |
| `nereid cp` of 1 GiB into the cluster / to `/dev/null`, MB/s | 457 / 2,010 | 225 to 824 / 1,970 to 2,050 |
| CPU seconds per GB handed off by 8 workers, nodes / mounts | 12.2 / 8.4 | 11.6 to 12.5 / 8.3 to 8.7 |
| Peak resident MiB of the largest node / mount, over all cases | 454 / 197 | 451 to 489 / 195 to 201 |
| Stall when the leader is paused, s | 0.74 | 0.71 to 0.75 |
| Stall when it is killed, s | 0.77 | 0.72 to 0.77 |
| Stall when it is isolated, s | 0.69 | 0.65 to 0.73 |

The stalls are under a light load. [Saturated machines stall longer](../../docs/scaling.md), and [a mount's memory has reached 360 MiB](faults.md) under overload. The Go client and `nereid cp` ran after the handoffs, when `fio` wrote 3,100, 2,000 and 670 MB/s.

No run had a failed call, a stale result, a torn read, a lost append or an incorrect byte. [The baseline](baseline.md) has those counts, every run and the targets, most of which are missed.

## Other filesystems

CephFS 16.2 (`ceph-fuse`, without the kernel's page cache), GlusterFS 10.3, MooseFS 3.0.117 and SeaweedFS 4.18 ran in turn with Nereid, in the same series. Each had 6 storage daemons, 4 FUSE mounts, three copies of the data and no encryption. CephFS and GlusterFS are **durable**: they sync an `O_SYNC` write on the replicas before it returns. MooseFS and SeaweedFS do not, and without `O_SYNC` all four buffer writes.

Cells have the median and range of three runs, or two for SeaweedFS. The last columns are Nereid's ratio to the best median; above 1, Nereid is faster.

| Case | Nereid | CephFS | GlusterFS | MooseFS | SeaweedFS | To the best | To the best durable |
|---|---|---|---|---|---|---|---|
| Handoff, 8 workers, 4 MiB writes, GB/s | **0.327** | 0.130 (0.128 to 0.141) | 0.168 (0.114 to 0.175) | 0.440 (0.298 to 0.454) | 0.665 (0.628 to 0.702) | 0.49 | 1.95 |
| The same without `O_SYNC`, GB/s | **0.402** | 0.332 (0.235 to 0.422) | 0.433 (0.208 to 0.446) | 0.519 (0.358 to 0.550) | 0.218 (0.213 to 0.223) | 0.77 | 0.93 |
| Handoff, 1 worker, 4 MiB writes, GB/s | **0.211** | 0.029 (0.028 to 0.035) | 0.052 (0.032 to 0.052) | 0.112 (0.078 to 0.113) | 0.132 (0.131 to 0.133) | 1.60 | 4.06 |
| Handoff, 64 workers, 16 KiB writes, MB/s | **82.0** | 53.5 (52.5 to 81.5) | 29.4 (13.5 to 34.7) | 53.3 (37.2 to 54.1) | 20.8 (20.1 to 21.5) | 1.53 | 1.53 |
| Handoff, 1 worker, 16 KiB writes, MB/s | **8.13** | 2.47 (1.97 to 3.79) | 4.76 (3.27 to 5.88) | 7.12 (7.11 to 7.28) | 1.17 (1.12 to 1.22) | 1.14 | 1.71 |
| 4 KiB write, p50, ms | **1.52** | 2.56 (2.55 to 2.81) | 2.61 (2.15 to 3.88) | 1.48 (1.42 to 1.56) | 6.72 (6.15 to 7.29) | 0.98 | 1.69 |
| 4 KiB write, p99, ms | **3.13** | 3.98 (3.85 to 4.06) | 3.50 (3.02 to 7.99) | 2.05 (1.97 to 2.12) | 11.0 (10.4 to 11.7) | 0.65 | 1.12 |
| 128 KiB write, p50, ms | **2.77** | 5.50 (4.72 to 7.13) | 3.06 (2.47 to 4.55) | 2.70 (2.59 to 2.87) | 7.40 (6.72 to 8.09) | 0.98 | 1.11 |
| 128 KiB write, p99, ms | **6.08** | 7.68 (6.65 to 9.85) | 4.12 (3.37 to 8.44) | 3.38 (3.24 to 3.67) | 12.1 (10.9 to 13.4) | 0.56 | 0.68 |
| Appends/s, 64 appenders | **24,600** | 1,190 (1,130 to 1,220) | 119 (73.9 to 146) | 2,540 (2,530 to 2,800) | not run | 9.69 | 20.73 |
| Small files/s, separate directories | **3,390** | 651 (408 to 688) | 479 (151 to 547) | 3,060 (3,010 to 3,110) | 1,600 (1,260 to 1,950) | 1.11 | 5.21 |
| Small files/s, one directory | **870** | 240 (199 to 249) | 250 (67.2 to 262) | 1,960 (1,750 to 2,010) | 562 (518 to 607) | 0.44 | 3.48 |
| First `stat`, calls/s | **47,600** | 4,120 (3,300 to 4,910) | 11,200 (2,690 to 13,400) | 34,700 (25,100 to 38,000) | 31,700 (31,100 to 32,400) | 1.37 | 4.23 |
| `ls -l`, 10,000 entries, s | **0.921** | 8.01 (7.82 to 8.46) | 0.607 (0.501 to 0.762) | 2.69 (2.63 to 2.76) | 1.24 (1.11 to 1.37) | 0.66 | 0.66 |
| Sequential read, 32 KiB calls, MB/s | **406** | 421 (359 to 444) | 357 (260 to 397) | 719 (465 to 732) | 624 (574 to 675) | 0.57 | 0.96 |

CephFS lost 8,227 of 10,994 acknowledged appends, GlusterFS 52 of 1,247, and MooseFS none of 77,665. That case deadlocks SeaweedFS's mounts. SeaweedFS left all 16 files of the handoff without `O_SYNC` at an incorrect size. The third run of GlusterFS had a contended host, which produced its worst figures.

`nereid bench` uses only system calls for these cases, so it runs on any shared filesystem; pass `--sync` to the handoff for one that buffers writes.

## Cases

| Case | Definition |
|---|---|
| Handoff | Each worker writes a file of incompressible data, rewrites its middle eighth, truncates it by 1 MiB (at most a sixteenth), syncs it and renames it. It then verifies every byte through the next mount. The rate is the final sizes over the whole time, including the reads. |
| Write | One process extends a file with `O_SYNC` writes for 3 s. Nereid makes every write durable, with or without that flag. |
| Appenders | 64 processes on all mounts append records of 200 bytes to one file for 3 s. |
| Small files | For 3 s, 32 processes on all mounts create a file, write 4 KiB, sync, close and rename it. |
| First `stat` | 32 processes create 100 empty files each, and `stat` each file once on each of the three other mounts. |
| `ls -l` | One mount lists a directory of empty files that the other three created. |
| Stall | 24 processes each write 32 KiB every 50 ms to their own files. After 3 s the leader of those files' range fails. The stall is the longest write of the next 20 s. |
| Sequential read | One process reads and verifies a file of 512 MiB that was just written through another mount. |

The harness's workers are processes, and those of `nereid bench` are goroutines. `make bench` uses larger files for the 16 KiB handoffs: 8 MiB for 64 workers and 128 MiB for one. [Commands](../../docs/commands.md#bench-handoff) lists the flags.

## Limits and bottlenecks

The first and last limits use `fio` from the same runs. The others were calculated from separate measurements on this type of machine. Each link leads to the calculation and the attempts.

| Path | Limit | Fraction reached | Present bottleneck |
|---|---|---|---|
| [Handoff, 8 workers, 4 MiB](large-write-steps.md#the-disk) | Each byte is written 3.38 times and read once: 0.50 to 0.71 GB/s at the rates of a 1 GiB burst | 51 to 57%; 75 to 77% of the sustained limit on fresh clusters (ddf261c) | The one disk below all replicas. It serves flushes and log writes between the payloads, and slows to 0.5 GB/s after about 13 GB. |
| [Handoff, 1 worker, 4 MiB](large-write-limits.md#one-write-of-4-mib) | 8.6 ms per write: 3.3 for the bytes, 3.6 for three syncs in series and 1.7 for the kernel's copies | 63%, at 13.7 ms | The extent commits only after its payloads and intents |
| [Handoff, 64 workers, 16 KiB](write-ahead-log.md#limits) | 240 MB/s, at 10 bytes written per byte to a disk of 2.4 GB/s | 34% | The files share one range, for which one goroutine appends and applies |
| [Handoff, 1 worker, 16 KiB](small-write-latency.md) | One commit per write; at 0.80 ms, 18 MB/s | 45% | The latency of one commit |
| [4 KiB write](small-write-latency.md#limits) | 0.80 ms: one FUSE request, four messages and one sync | 53% | Seven goroutine handoffs, and cold CPU caches |
| [128 KiB write](small-write-latency.md#limits) | 1.57 ms, likewise | 57% | Copies and page faults. The tail is probably compactions and flushes on the same disk. |
| [Appenders](append-batching.md) | 51,000/s: 64 per commit of 1.25 ms | 48% | Each batch waits for the callers of the previous one to send their next append |
| [Small files, separate directories](metadata-paths.md#the-second-round-of-changes) | 8,000/s: 32 workers, and three commits and 14 FUSE requests per file | 42% | Commit latency under load, in which no step dominates |
| [Small files, one directory](metadata-paths.md#the-second-round-of-changes) | 2,600/s: 4 mounts, and two commits of 0.70 ms per file | 33% | The kernel admits one create or rename per directory and mount |
| [First `stat`](metadata-paths.md#limits) | 61,000/s, against a FUSE server that does nothing | 78% | Four FUSE requests per call, and the misses before a prefetch arrives |
| [`ls -l`](metadata-paths.md#the-second-round-of-changes) | 0.46 s: 30,000 empty FUSE requests | 50% | The FUSE device, and the interrupt that wakes the caller |
| [Sequential read, 32 KiB](large-write-limits.md#reads) | 1,330 MB/s: one empty FUSE read per call | 31% | Two wakeups of idle cores per call |
| [Go client, write / read](large-write-steps.md#result) | A third of the disk's write rate / its read rate | 90 to 116% / 51 to 97%; against `fio` with deep queues, 67 to 71% / 45 to 64% (ddf261c) | Probably the disk, whose rate changes within seconds |

## Other inputs

These come from separate series of two or three runs on the same type of machine.

| Case | Result | Commit |
|---|---|---|
| [`bench skewed-read`](large-write-steps.md#other-inputs): Zipf reads of 16 KiB | 32,900 to 34,900/s | ddf261c |
| `bench mixed-writes`: unaligned, 4 KiB to 4 MiB, one writer | 122 to 125 MB/s | ddf261c |
| The same with 16 writers in one file, `--shuffle` | 563 to 578 MB/s | ddf261c |
| 16 writers of 4 to 64 KiB, without / with `--presize` | 37 / 89 to 91 MB/s | ddf261c |
| `bench tail`: the writer, with tailing readers | 28 to 30 MB/s | ddf261c |
| [A tree of 358 files in 66 directories](real-tools.md#round-trips-of-tree-walks): `find -size` | 0.13 to 0.17 s | d12d2b3 |
| `tar -c` / `tar -x` as root | 0.46 to 0.50 / 3.8 to 4.1 s | d12d2b3 |
| `cp -a` / `rm -r` | 2.7 to 3.1 / 0.84 to 1.0 s | d12d2b3 |
| SQLite, 50 inserts | 1.7 to 1.9 s | d12d2b3 |

Between small machines with [a round trip of 2 ms](small-write-latency.md#a-round-trip-of-2-ms), a write of 4 KiB takes 7.1 to 8.2 ms.
