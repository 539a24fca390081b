# The figures of the second release

**Question.** What did erasure coding, write delegations and the fixes of the mount gain and cost together, against the first release (d97b26b)?

## Method

`make bench` ran alternately in d97b26b and 612d041, three times each, without a warm-up: 6 nodes and 4 mounts on 32 AMD EPYC cores, with 125 GiB, Linux 6.18 and one ext4 disk. The script is the same in both. All six runs verified every result, and ended with a clean `fsck`.

**The host was contended, and unevenly.** These are the seconds for which the virtual CPUs waited for it:

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| d97b26b | 891, including MooseFS | 92, including MooseFS | 1.5 |
| 612d041 | 264 | 6.2 | 32 |

The first cases of two runs of d97b26b were slow, so the medians flatter the new latencies and hide part of the loss in metadata. The last column therefore compares the least contended run of each: the third of d97b26b and the second of 612d041. I chose that rule after seeing the results.

## Every run

A ratio above 1 means that 612d041 is faster. Losses are bold.

| Case | d97b26b | 612d041 | Ratio of medians | Least contended |
|---|---|---|---|---|
| Handoff, 8 workers, 4 MiB writes, MB/s | 349 / 457 / 569 | 565 / 753 / 720 | 1.58 | 1.32 |
| Handoff, 1 worker, 4 MiB writes, MB/s | 231 / 232 / 248 | 170 / 229 / 212 | **0.91** | **0.92** |
| Handoff, 64 workers, 16 KiB writes, MB/s | 93.7 / 102 / 94.1 | 92.1 / 159 / 165 | 1.69 | 1.69 |
| Handoff, 1 worker, 16 KiB writes, MB/s | 8.42 / 9.42 / 10.7 | 9.22 / 12.2 / 12.7 | 1.30 | 1.14 |
| 4 KiB write, p50, ms | 1.57 / 2.10 / 1.21 | 1.61 / 0.87 / 0.99 | 1.59 | 1.38 |
| 4 KiB write, p99, ms | 4.04 / 6.91 / 2.33 | 4.00 / 1.74 / 1.89 | 2.14 | 1.34 |
| 128 KiB write, p50, ms | 3.58 / 4.30 / 2.35 | 2.28 / 1.52 / 1.71 | 2.10 | 1.55 |
| 128 KiB write, p99, ms | 10.2 / 10.4 / 5.03 | 9.22 / 5.07 / 6.39 | 1.59 | **0.99** |
| Appends/s, 64 appenders to one file | 26,600 / 11,300 / 26,900 | 11,800 / 25,800 / 19,900 | **0.75** | **0.96** |
| Small files/s, separate directories | 2,250 / 1,290 / 3,660 | 1,080 / 2,750 / 1,860 | **0.83** | **0.75** |
| Small files/s, one directory | 655 / 460 / 951 | 452 / 803 / 705 | 1.08 | **0.84** |
| First `stat` on another mount, calls/s | 24,100 / 18,800 / 45,200 | 13,500 / 23,600 / 20,300 | **0.84** | **0.52** |
| `ls -l` of 10,000 entries, s | 1.48 / 1.19 / 0.96 | 2.77 / 2.13 / 2.46 | **0.48** | **0.45** |
| Sequential read, 32 KiB calls, MB/s | 420 / 520 / 564 | 417 / 532 / 415 | **0.80** | **0.94** |
| Zipf reads of 16 KiB, calls/s | 28,200 / 39,800 / 32,700 | 16,000 / 38,300 / 30,700 | **0.94** | 1.17 |
| Unaligned writes of 4 KiB to 4 MiB, 1 writer, MB/s | 137 / 144 / 139 | 103 / 140 / 117 | **0.84** | 1.01 |
| Reading that file, MB/s | 893 / 974 / 974 | 569 / 911 / 728 | **0.75** | **0.94** |
| Unaligned writes, 16 writers in one file, MB/s | 552 / 551 / 522 | 398 / 669 / 492 | **0.89** | 1.28 |
| Reading that file, MB/s | 608 / 788 / 956 | 575 / 809 / 779 | **0.99** | **0.85** |
| 64 KiB writes with 6 tailing readers, MB/s | 24.7 / 28.1 / 28.0 | 18.6 / 26.2 / 23.2 | **0.83** | **0.94** |
| Go client, write of 1 GiB, MB/s | 888 / 875 / 870 | 1,380 / 1,380 / 1,360 | 1.57 | 1.59 |
| Go client, read of 1 GiB, MB/s | 2,490 / 2,240 / 2,130 | 2,240 / 1,910 / 2,290 | 1.00 | **0.90** |
| `nereid cp` of 1 GiB into the cluster, MB/s | 601 / 882 / 926 | 974 / 1,070 / 1,180 | 1.22 | 1.16 |
| `nereid cp` of 1 GiB to a local file, MB/s | 1,020 / 1,360 / 1,530 | 946 / 1,100 / 1,000 | **0.74** | **0.72** |
| Longest call, handoff of 8 x 4 MiB, ms | 436 / 518 / 459 | 363 / 508 / 582 | **0.90** | **0.90** |
| 1 x 4 MiB | 25 / 17 / 24 | 52 / 24 / 24 | 1.00 | 1.00 |
| 64 x 16 KiB | 191 / 123 / 152 | 333 / 112 / 102 | 1.36 | 1.36 |
| 1 x 16 KiB | 115 / 85 / 18 | 36 / 39 / 47 | 2.15 | **0.46** |
| GB written to the disk by the whole run | 41.0 / 40.4 / 41.9 | 23.2 / 24.6 / 24.2 | 1.69 | 1.70 |

## Regressions

No cause was isolated in this series.

| Loss | Evidence | Probable cause |
|---|---|---|
| **`ls -l` takes over twice as long** | The ranges do not overlap | [Two requests per path component](kernel-permissions.md#cost) |
| **The first `stat` runs at about half the rate** | The medians show only 16%, but d97b26b's third run agrees with its [earlier 47,600/s](first-release-figures.md) | The same |
| **Small files lose 17 to 25%** in separate directories, and up to 16% in one | [Another series](write-delegations.md#one-machine) found 18% | The same |
| `nereid cp` to a local file loses 26 to 28% | Slower in all three pairs, although the Go client's median read is unchanged | Unknown |
| A writer with tailing readers loses 6 to 17% | Slower in all three pairs, as is [one appender](ordinary-programs.md) | Unknown |
| One worker's handoff with 4 MiB writes loses 8 to 9% | Slower in all three pairs; [an earlier series](erasure-coding.md#one-machine) found a gain of 10% | 21 syncs per write on one disk |
| One writer's unaligned writes lose up to 16%, and reading that file 6 to 25% | Both are slower in all three pairs | Unknown |
| The sequential read loses 6 to 20% | Slower in two pairs; the ranges overlap | Unknown |
| Shared appends lose 4 to 25% | Another series found 9% | Unknown |

The other bold ratios change direction between runs. This series can neither confirm nor exclude those losses. [ordinary-programs.md](ordinary-programs.md) has further ones that `make bench` does not measure: deep paths, `open` and `msync`.

The handoff of 64 x 16 KiB reached 159 MB/s here, against 206 in [the series for delegations](write-delegations.md#one-machine), while d97b26b gave 94 and 96. Here it follows the other cases on the same cluster, and the commit is later. I did not determine which explains the difference.

On separate machines, the handoff gained [1.7 to 6.5 times with small writes](write-delegations.md#the-small-rig), and [a median of 1.5 times with 4 MiB writes](erasure-coding.md#separate-machines), against a target of 2.

## MooseFS

MooseFS 3.0.117 followed d97b26b on a fresh cluster, under that commit's `nereid bench`: 1 master, 6 chunkservers, goal 3, and 4 mounts with write and readahead caches of 1 GiB. It does not sync. Its single 16 KiB writer had 32 MiB instead of 128, to save time.

**Only one of three planned runs is complete.** The first met the contended host: one case gave no figure within its timeout of 25 s, and the limit of 85 s ended the rest. The third was skipped, because the series had reached its time limit. The manual uses the second, which is the faster in every case, and whose `O_SYNC` figures are within 12% of [the earlier medians](first-release-figures.md#other-filesystems).

| Case | Run 1 | Run 2 |
|---|---|---|
| 4 KiB write, p50 / p99, ms | 2.70 / 7.01 | 1.40 / 1.97 |
| Appends/s | 1,560 | 2,820 |
| Small files/s, separate directories / one | 632 / 469 | 3,400 / 2,170 |
| Handoff with `--sync`, 1 x 4 MiB, MB/s | 66.9 | 121 |
| 64 x 16 KiB | No figure | 53.4 |
| 1 x 16 KiB | 4.14 | 7.95 |
| 8 x 4 MiB | Not finished | 423 |
| Buffered handoff, 64 x 16 KiB, MB/s | Not run | 415 |
| 8 x 4 MiB | Not run | 381 |

The last figure is low: other series gave medians of [422](erasure-coding.md#one-machine) and 519. Nereid loses to MooseFS on small files, by a factor of 1.8 in separate directories and 3.1 in one, and to its buffered 16 KiB handoff by 2.6.
