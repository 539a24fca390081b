# The baseline

Every later version is measured against **e316b22**. It runs the handoff end to end and has read leases, but precedes the tuning of the write, read and metadata paths. [faults.md](faults.md) records the checks of that commit, as "before": power loss, a failed node at peak load, separate machines, a killed write of 4 GiB, and the times of truncate and unlink.

The second series, [beside the peers](#the-second-series-beside-the-peers), has the current figures and [the targets](#targets).

## Method

The baseline and **a137822** ran alternately, three times each, with the baseline first and no warm-up. The machine was an otherwise idle virtual machine: 32 AMD EPYC cores, 125 GiB, Linux 6.18, and one ext4 filesystem below all nodes. Both were built with `CGO_ENABLED=0`.

Each run started a fresh `nereid cluster start DIR --nodes 6 --mounts 4` with default settings. An external harness then ran its cases through the mounts, in this order: write latency, staleness, small files, `stat`, `ls -l`, torn reads, sequential read, the handoffs with 4 MiB writes, and appends. `nereid bench handoff --write-size 16KiB` followed. [docs/performance.md](../../docs/performance.md) defines the cases.

## Figures

Each cell has the three runs in order, with the median in bold. The gain is the ratio of the medians, inverted for times. It counts only where the two ranges do not overlap.

| Case | e316b22 | a137822 | Gain |
|---|---|---|---|
| Handoff, 8 workers, 4 MiB writes, GB/s | 0.129, **0.159**, 0.170 | 0.211, 0.290, **0.276** | 1.7 |
| Handoff, 1 worker, 4 MiB writes, GB/s | 0.066, 0.039, **0.057** | **0.055**, 0.079, 0.049 | none (0.97) |
| Handoff, 64 workers, 16 KiB writes, MB/s | 52.5, 55.6, **55.5** | 63.6, **61.6**, 60.2 | 1.1 |
| Handoff, 1 worker, 16 KiB writes, MB/s | 8.6, 7.9, **8.4** | **9.4**, 8.8, 9.7 | 1.1 |
| 4 KiB write, p50, ms | **1.29**, 1.22, 1.39 | 1.17, 1.40, **1.25** | none (1.03) |
| 4 KiB write, p99, ms | **2.45**, 2.23, 2.63 | 2.40, 2.90, **2.42** | none (1.01) |
| 128 KiB write, p50, ms | 5.96, 2.95, **3.40** | **2.90**, 3.34, 2.85 | none (1.18) |
| 128 KiB write, p99, ms | 17.3, **9.1**, 8.2 | 8.2, 10.6, **9.2** | none (0.99) |
| Appends/s, 64 appenders | **14,220**, 12,290, 15,360 | 27,670, 26,230, **26,440** | 1.9 |
| Small files/s, separate directories | 2,189, 2,560, **2,499** | 3,353, 2,851, **3,067** | 1.2 |
| Small files/s, one directory | 643, 740, **671** | **963**, 914, 982 | 1.4 |
| First `stat`, calls/s | 13,640, **13,320**, 12,710 | 44,250, **36,840**, 34,180 | 2.8 |
| `ls -l`, 10,000 entries, s | **9.13**, 8.74, 11.36 | **0.98**, 0.92, 1.01 | 9.3 |
| Sequential read, 32 KiB calls, MB/s | 308, **296**, 293 | **358**, 369, 327 | 1.2 |

The harness ends a worker's initial write after 20 s. That shortened the baseline's files in the handoff with 8 workers, the smallest to 331, 399 and 427 MiB. The rate counts the bytes that were handed off, so it stays comparable. All other files of the 4 MiB handoffs had their full 511 MiB.

**Both handoffs with 4 MiB writes are far below the earlier series** in [large-write-limits.md](large-write-limits.md), which gave 0.45 to 0.57 GB/s for 8 workers and 0.23 to 0.25 for one. The cause is not established. That entry shows this type of disk slowing by a factor of five under sustained writes, but the disk's rate was not measured here. The handoffs also followed the overwrite of about 1 GiB and the deletion of 512 MiB, whose reclamation may have interfered. [Stale lists of followers](stale-followers.md) later explained the slow single worker.

## Correctness

The counts are sums of the three runs. No call failed and no case timed out.

| Check | e316b22 | a137822 |
|---|---|---|
| Stale results of a `stat` or read on another mount after a write, close or rename | 0 of 2,096 | 0 of 2,100 |
| Torn reads of 16 MiB during overwrites | 0 of 237 | 0 of 217 |
| Lost, torn or duplicated records, of the acknowledged appends | 0 of 126,664 | 0 of 242,802 |
| Handed-off files that were not visible at once, or had an incorrect size or byte | 0 of 222 | 0 of 222 |
| Sequential reads of 512 MiB with an incorrect byte | 0 of 3 | 0 of 3 |
| Files missing in a first `stat` | 0 of 28,800 | 0 of 28,800 |
| Entries missing in `ls -l` | 0 of 30,000 | 0 of 30,000 |

## The second series, beside the peers

Three rounds ran on one machine of the same type, each in the order e316b22, MooseFS, CephFS, **a000332**, GlusterFS, SeaweedFS, with no warm-up. Each system had a fresh cluster of 6 storage daemons and 4 mounts. The cases ran in this order: write latency, small files, `stat`, `ls -l`, sequential read, appends, the candidate's `nereid bench handoff --sync --write-size 16KiB`, `fio`, and the handoffs with 4 MiB writes. `fio` wrote and read 1 GiB with 8 jobs, `--direct=1 --bs=4M --end_fsync=1`, on huge pages.

- The series reached its time limit before the third run of SeaweedFS, whose median is thus the mean of two.
- The machine's CPUs waited for the host 78, 30 and 82 s during the first three systems of each round, and 97, 85 and **904** s during the others. The third runs of a000332 and GlusterFS fall in that last period.
- The 20 s limit shortened files in the `O_SYNC` handoff by 8 workers: the smallest had 435 MiB for e316b22, 371 for CephFS and 339 for GlusterFS.
- Later commits, which include fixes to elections and transactions, were not measured.

| Case | e316b22 | a000332 | Gain |
|---|---|---|---|
| Handoff, 8 workers, 4 MiB writes, GB/s | 0.257, **0.226**, 0.177 | 0.363, **0.327**, 0.260 | 1.45 |
| The same without `O_SYNC`, GB/s | not run | 0.293, 0.456, **0.402** |  |
| Handoff, 1 worker, 4 MiB writes, GB/s | 0.161, **0.108**, 0.063 | 0.234, **0.211**, 0.191 | 1.95 |
| Handoff, 64 workers, 16 KiB writes, MB/s | **49.1**, 54.0, 44.9 | 93.4, 74.1, **82.0** | 1.67 |
| Handoff, 1 worker, 16 KiB writes, MB/s | 7.36, **7.28**, 6.09 | **8.13**, 7.20, 8.43 | none (1.12) |
| 4 KiB write, p50, ms | 1.47, 1.40, **1.47** | 1.22, 1.76, **1.52** | none (0.97) |
| 4 KiB write, p99, ms | **2.65**, 2.59, 2.71 | 2.23, 3.35, **3.13** | none (0.84) |
| 128 KiB write, p50, ms | 5.65, **3.40**, 3.38 | 2.43, 3.31, **2.77** | 1.23 |
| 128 KiB write, p99, ms | 16.7, **9.64**, 8.98 | 5.12, 6.91, **6.08** | 1.59 |
| Appends/s, 64 appenders | **13,700**, 14,100, 11,900 | **24,600**, 20,700, 26,000 | 1.80 |
| Small files/s, separate directories | 2,040, 2,430, **2,050** | 3,450, 2,470, **3,390** | 1.65 |
| Small files/s, one directory | 596, 668, **634** | **870**, 714, 946 | 1.37 |
| First `stat`, calls/s | 9,760, 12,900, **12,300** | **47,600**, 34,600, 48,400 | 3.86 |
| `ls -l`, 10,000 entries, s | 12.4, 10.5, **11.5** | 0.912, 1.11, **0.921** | 12.52 |
| Sequential read, 32 KiB calls, MB/s | **249**, 299, 242 | 411, 351, **406** | 1.63 |
| `fio` write before the 4 MiB handoffs, MB/s | 3,450, **2,930**, 1,780 | 3,080, **2,410**, 2,030 |  |
| `fio` read, MB/s | 3,570, 3,260, **3,270** | 3,280, **3,070**, 3,040 |  |

| Case | CephFS | GlusterFS | MooseFS | SeaweedFS |
|---|---|---|---|---|
| Handoff, 8 workers, 4 MiB writes, GB/s | 0.141, 0.128, **0.130** | 0.175, **0.168**, 0.114 | 0.298, **0.440**, 0.454 | 0.702, 0.628 |
| The same without `O_SYNC`, GB/s | 0.235, 0.422, **0.332** | **0.433**, 0.446, 0.208 | 0.358, **0.519**, 0.550 | 0.213, 0.223 |
| Handoff, 1 worker, 4 MiB writes, GB/s | 0.035, 0.028, **0.029** | **0.052**, 0.052, 0.032 | 0.078, 0.113, **0.112** | 0.133, 0.131 |
| Handoff, 64 workers, 16 KiB writes, MB/s | 81.5, **53.5**, 52.5 | 34.7, **29.4**, 13.5 | 37.2, 54.1, **53.3** | 20.1, 21.5 |
| Handoff, 1 worker, 16 KiB writes, MB/s | 1.97, 3.79, **2.47** | 5.88, **4.76**, 3.27 | 7.11, 7.28, **7.12** | 1.12, 1.22 |
| 4 KiB write, p50, ms | **2.56**, 2.55, 2.81 | 2.15, **2.61**, 3.88 | 1.42, **1.48**, 1.56 | 7.29, 6.15 |
| 4 KiB write, p99, ms | **3.98**, 3.85, 4.06 | 3.02, **3.50**, 7.99 | **2.05**, 1.97, 2.12 | 11.7, 10.4 |
| 128 KiB write, p50, ms | **5.50**, 4.72, 7.13 | 2.47, **3.06**, 4.55 | 2.59, **2.70**, 2.87 | 8.09, 6.72 |
| 128 KiB write, p99, ms | **7.68**, 6.65, 9.85 | 3.37, **4.12**, 8.44 | 3.24, **3.38**, 3.67 | 13.4, 10.9 |
| Appends/s, 64 appenders | **1,190**, 1,220, 1,130 | 146, **119**, 73.9 | 2,530, **2,540**, 2,800 | not run |
| Small files/s, separate directories | 688, **651**, 408 | 547, **479**, 151 | 3,110, **3,060**, 3,010 | 1,260, 1,950 |
| Small files/s, one directory | 249, **240**, 199 | 262, **250**, 67.2 | 1,750, **1,960**, 2,010 | 518, 607 |
| First `stat`, calls/s | 4,910, **4,120**, 3,300 | 13,400, **11,200**, 2,690 | 25,100, **34,700**, 38,000 | 31,100, 32,400 |
| `ls -l`, 10,000 entries, s | **8.01**, 7.82, 8.46 | 0.501, **0.607**, 0.762 | **2.69**, 2.76, 2.63 | 1.37, 1.11 |
| Sequential read, 32 KiB calls, MB/s | **421**, 444, 359 | 397, **357**, 260 | 465, 732, **719** | 574, 675 |
| `fio` write before the 4 MiB handoffs, MB/s | 3,050, 3,160, **3,090** | 2,820, **1,800**, 1,380 | 2,790, **2,600**, 2,000 | 2,810, 1,950 |
| `fio` read, MB/s | 3,590, **3,100**, 2,800 | 3,430, **2,850**, 2,120 | 2,750, **2,780**, 2,990 | 2,970, 2,990 |

| CPU seconds per GB handed off by 8 workers | Storage daemons | Mounts |
|---|---|---|
| e316b22 | 13.3, 15.0, 17.4 | 8.2, 8.3, 8.8 |
| a000332 | 11.6, 12.5, 12.2 | 8.3, 8.7, 8.4 |
| CephFS | 35.2, 39.5, 37.1 | 7.4, 8.3, 7.7 |
| GlusterFS | 17.7, 18.6, 25.3 | 8.1, 8.5, 12.0 |
| MooseFS | 37.1, 19.6, 19.1 | 6.0, 5.1, 4.8 |
| SeaweedFS | 14.2, 14.4 | 6.0, 6.4 |

The peers' metadata servers are not counted. After those cases the peak of a node was 721, 693 and 660 MiB for e316b22, and that of a mount 227, 230 and 229. a000332 continued on the same cluster:

| a000332 | Runs |
|---|---|
| `fio` after the handoffs, write / read, MB/s | 3,103, 2,000, 667 / 2,684, 2,402, 2,760 |
| Go client, 1 GiB, write / read, MB/s | 935, 772, 209 / 2,438, 2,338, 1,403 |
| `nereid cp`, 1 GiB, in / out to `/dev/null`, MB/s | 824, 457, 225 / 2,009, 2,045, 1,966 |
| Peak MiB of a node / a mount | 451, 454, 489 / 197, 195, 201 |
| Stall after a pause / a kill / an isolation, s | 0.705, 0.739, 0.751 / 0.769, 0.723, 0.774 / 0.689, 0.730, 0.653 |

The three stalls of a round ran concurrently on three more fresh clusters, and each failed the leader of the written files. A dry run that failed a fixed node had shown no stall at all.

a000332 had no failed call, and 0 of 2,091 stale results, 0 of 209 torn reads, 0 of 215,578 lost, torn or duplicated appends, 0 of 246 incorrect handed-off files, 0 of 28,800 missing files and 0 of 30,000 missing entries. e316b22 had none either; its staleness and torn reads were not checked again.

## Targets

Each target is computed from the medians of the second series. No missed path reaches 85% of [its limit](first-release-figures.md#limits-and-bottlenecks).

| Case | Target | Needs | a000332 | Result |
|---|---|---|---|---|
| Handoff, 8 workers | 85% of the disk's limit | 0.49 GB/s | 0.327 (57%) | Missed |
| | 4 times the durable peers | 0.67 (GlusterFS) | 1.9 times | Missed |
| | Ahead of every buffered mode | 0.519 (MooseFS) | 0.327, and 0.402 without `O_SYNC` | Missed |
| Handoff, 16 KiB, 1 worker | Twice the best peer | 14.2 MB/s (MooseFS) | 8.13 | Missed |
| Handoff, 16 KiB, 64 workers | Twice the best peer | 107 MB/s (CephFS) | 82.0 | Missed |
| Handoff, 1 worker | Twice the best peer | 0.264 GB/s (SeaweedFS) | 0.211 | Missed |
| 4 KiB write | Half the best p50, and a better p99 | 0.74 / 2.05 ms (MooseFS) | 1.52 / 3.13 | Missed |
| 128 KiB write | Likewise | 1.35 / 3.38 ms (MooseFS) | 2.77 / 6.08 | Missed |
| 64 appenders | 10 times the best peer | 25,400/s (MooseFS) | 24,600; retries were not counted | Missed by 3% |
| Small files, separate directories | Twice the best peer | 6,130/s (MooseFS) | 3,390 | Missed |
| Small files, one directory | Ahead of the best peer | 1,960/s (MooseFS) | 870 | Missed |
| First `stat` | Ahead of the best peer | 34,700/s (MooseFS) | 47,600; the ranges overlap | **Met** |
| `ls -l` | Half the best time, SeaweedFS apart | 0.30 s (GlusterFS) | 0.92 | Missed |
| Sequential read | Twice CephFS | 842 MB/s | 406 | Missed |
| Go client, write / read | 90% of the disk's limit | | 90, 116, 94% / 91, 97, 51% | Not established |
| `nereid cp`, in / out | Likewise | | 80, 69, 101% / 75, 85, 71% | Missed |
| Stall | 2 s, and no errors, at peak | | At most 0.77 s, no errors | **Met** under a light load; [peak](faults.md) was not repeated |
| Memory | 1 GiB for a node, 256 MiB for a mount | | 489 / 201 MiB | **Met** in these cases |

The Go client's medians exceed 90%, but a fraction of 116% shows that this short `fio` understates the limit. Against deep queues [it reached 67 to 71%](large-write-steps.md#result). The handoff by 8 workers is again below that entry's 0.47 to 0.51 GB/s on fresh clusters. Here it followed the other cases' writes, which probably brought the disk's slow state earlier; that was not tested.
