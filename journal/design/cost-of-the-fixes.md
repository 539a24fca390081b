# What the bug fixes cost

## At a08c3171

The method is that of d91fcbb below. The host disturbed the first pair: the virtual processors waited 1,169, 2 and 1 s in the runs of 30da106c, and 333, 2 and 5 s in the others. In both quiet pairs, the new code was slower at small files by 7 to 10%, in one directory by 9%, and at appends, 4 KiB writes and `ls -l`. That was not traced to a fix.

| Case | 30da106c | a08c3171 | Ratio |
|---|---|---|---|
| 4 KiB write, ms | 2.91, 1.12, 1.13 | 2.29, 1.15, 1.24 | 1.10 |
| Appends/s | 4,291, 19,190, 19,520 | 5,233, 19,030, 18,020 | 0.94 |
| Small files/s | 382, 2,279, 2,239 | 423, 2,124, 2,021 | 0.90 |
| The same in one directory | 221, 702, 700 | 184, 637, 636 | 0.91 |
| `stat`/s | 5,107, 23,990, 29,970 | 4,337, 28,510, 28,930 | 1.19 |
| `ls -l`, s | 2.22, 1.06, 0.982 | 1.66, 1.07, 1.24 | 1.17 |
| 32 KiB reads, MB/s | 244, 461, 473 | 296, 471, 455 | 0.99 |
| 4 MiB reads, MB/s | 974, 1,880, 1,950 | 1,192, 1,885, 1,738 | 0.92 |
| Skewed reads/s | 4,652, 60,320, 56,790 | 11,350, 62,150, 52,330 | 0.92 |
| 16 writers of one file, MB/s | 161, 616, 649 | 378, 688, 604 | 0.98 |
| Handoff, 1 × 16 KiB, GB/s | 0.00477, 0.0105, 0.0108 | 0.00962, 0.0114, 0.0102 | 0.98 |
| 1 × 128 KiB | 0.022, 0.0526, 0.0542 | 0.0554, 0.0563, 0.0538 | 1.05 |
| 1 × 4 MiB | 0.155, 0.293, 0.292 | 0.3, 0.291, 0.289 | 1.00 |
| 64 × 16 KiB | 0.0413, 0.132, 0.163 | 0.173, 0.161, 0.149 | 1.22 |
| 16 × 1 MiB | 0.239, 0.448, 0.634 | 0.451, 0.601, 0.347 | 1.01 |
| 8 × 4 MiB | 0.278, 0.534, 0.349 | 0.415, 0.365, 0.395 | 1.13 |
| 8 × 4 MiB, CPU s/GB | 19.1, 14.8, 14.1 | 13.9, 14.6, 13.5 | 0.94 |

The journal files of N16, T238, T455, T502, T511, T521, T522 and T524 have their own costs.

## At 5eff448f

The method is that of the next section. The virtual processors waited 15, 23 and 9 s in the runs of 30da106c, and 7, 2 and 2 s in the others, which favors the new code. In no case are all three new runs worse than all three old ones. The worst medians are those of the handoff with 8 × 4 MiB and of the 4 MiB reads.

| Case | 30da106c | 5eff448f | Ratio |
|---|---|---|---|
| 4 KiB write, ms | 1.13, 1.27, 1.18 | 1.25, 1.16, 1.12 | 0.98 |
| Appends/s | 18,410, 17,530, 18,580 | 17,800, 17,830, 18,640 | 0.97 |
| Small files/s | 2,153, 1,698, 1,989 | 2,111, 2,152, 2,146 | 1.08 |
| The same in one directory | 586, 612, 610 | 615, 658, 645 | 1.06 |
| `stat`/s | 24,340, 22,050, 28,240 | 27,090, 28,820, 24,930 | 1.11 |
| `ls -l`, s | 1.09, 1.2, 1.25 | 1.19, 1.26, 1.04 | 1.00 |
| 32 KiB reads, MB/s | 435, 431, 432 | 404, 473, 468 | 1.08 |
| 4 MiB reads, MB/s | 1,801, 1,775, 1,666 | 1,477, 1,752, 1,617 | 0.91 |
| Skewed reads/s | 41,140, 53,040, 49,880 | 48,000, 56,720, 58,560 | 1.14 |
| 16 writers of one file, MB/s | 553, 617, 639 | 634, 734, 698 | 1.13 |
| Handoff, 1 × 16 KiB, GB/s | 0.0102, 0.0097, 0.0104 | 0.00979, 0.0114, 0.0118 | 1.12 |
| 1 × 128 KiB | 0.0502, 0.048, 0.0503 | 0.0491, 0.0534, 0.0578 | 1.06 |
| 1 × 4 MiB | 0.268, 0.265, 0.278 | 0.271, 0.298, 0.298 | 1.11 |
| 64 × 16 KiB | 0.148, 0.145, 0.147 | 0.15, 0.159, 0.164 | 1.08 |
| 16 × 1 MiB | 0.593, 0.398, 0.339 | 0.523, 0.617, 0.295 | 1.31 |
| 8 × 4 MiB | 0.35, 0.658, 0.498 | 0.448, 0.336, 0.334 | 0.67 |
| 8 × 4 MiB, CPU s/GB | 15.5, 16.1, 13.9 | 15.1, 14.5, 14.3 | 0.93 |

These cases map no file, take no lock and have no quota. The costs below were measured once, on a busy machine, or follow from the design.

| Case | Cost | Fix |
|---|---|---|
| An `open` beside another mount's continuous stores to 64 MiB | Up to 12 s | U4 |
| A first writable mapping | 11 ms instead of 3, and two commits | U8, U51 |
| The close of a locked file | One or two more commits. A refusal just after it takes 113 ms instead of 1. | U50 |
| A large commit or rename into a project with a limit | Two reads and a commit, and up to 8 s if recent calls have reserved the space | U33 |
| A write after the death of a very slow mount | Up to 21.7 s instead of 6.7 | K34 |

## At d91fcbb

The speed cases ran three times each on 30da106c and d91fcbb, alternately, with 6 nodes and 4 mounts on a virtual machine with 32 AMD EPYC cores. No call failed. The ratio is of the medians. The host was noisy: the virtual processors waited 10, 20 and 206 s in the runs of 30da106c, and 29, 7 and 121 s in the others. Only the ranges of the handoff with 16 × 1 MiB do not overlap. Its loss was not traced to a fix, and the next case gained as much in two runs.

| Case | 30da106c | d91fcbb | Ratio |
|---|---|---|---|
| 4 KiB write, ms | 1.1, 1.16, 1.25 | 1.3, 1.16, 1.32 | 1.13 |
| Appends/s | 19,160, 18,780, 8,669 | 16,280, 18,680, 13,550 | 0.87 |
| Small files/s | 1,928, 2,010, 534 | 1,793, 2,226, 1,038 | 0.93 |
| The same in one directory | 602, 610, 284 | 559, 655, 536 | 0.93 |
| `stat`/s | 25,710, 26,630, 7,851 | 24,690, 28,570, 16,560 | 0.96 |
| `ls -l`, s | 1.14, 1.35, 1.33 | 1.27, 1.05, 1.3 | 0.95 |
| 32 KiB reads, MB/s | 440, 396, 416 | 408, 506, 389 | 0.98 |
| 4 MiB reads, MB/s | 1,619, 1,707, 1,639 | 1,631, 2,013, 1,598 | 1.00 |
| Skewed reads/s | 45,390, 47,450, 40,250 | 45,730, 56,210, 21,200 | 1.01 |
| 16 writers of one file, MB/s | 564, 603, 530 | 584, 689, 434 | 1.04 |
| Handoff, 1 × 16 KiB, GB/s | 0.0101, 0.00866, 0.00933 | 0.0089, 0.0114, 0.00924 | 0.99 |
| 1 × 128 KiB | 0.0523, 0.0446, 0.0436 | 0.047, 0.0534, 0.0539 | 1.20 |
| 1 × 4 MiB | 0.291, 0.258, 0.258 | 0.253, 0.28, 0.19 | 0.98 |
| 64 × 16 KiB | 0.144, 0.144, 0.153 | 0.142, 0.164, 0.119 | 0.99 |
| 16 × 1 MiB | 0.602, 0.477, 0.627 | 0.454, 0.314, 0.38 | 0.63 |
| 8 × 4 MiB | 0.358, 0.327, 0.321 | 0.331, 0.706, 0.667 | 2.04 |
| 8 × 4 MiB, CPU s/GB | 15.1, 14.5, 15.2 | 14.2, 14.1, 15 | 0.94 |

These cases map no file. The costs below were measured once or twice, on a busy machine.

| Case | Before | After | Fix |
|---|---|---|---|
| `pwrite` and `pread` of a file with 256 MiB mapped for writing | 4 to 6 ms | 14 ms | U1 |
| A strided write of 256 MiB over another mount's writable mapping | 2 s | 25 s | U2 |
| The rename of a directory, with 500 mapped files | 5 ms | 42 ms | U4 |
| A write of 60 KB with syncs of 0.5 s | 1.0 s | 1.4 s | Probably U24 |

## At 1272543

`SIZE_DIVISOR=2 scripts/bench.sh` ran three times each on e840ad4 and 1272543, alternately, on a virtual machine with 32 AMD EPYC cores. No call failed. The ratio is of the medians. Its host was noisy: the virtual processors waited 2, 60 and 26 s in the runs of e840ad4, and 247, 63 and 10 s in the others, which overstates the cost.

| Case | e840ad4 | 1272543 | Ratio |
|---|---|---|---|
| 4 KiB write, p50, ms | 0.95, 1.09, 0.94 | 1.57, 1.32, 1.74 | 1.66 |
| 128 KiB write, p50, ms | 1.51, 1.71, 1.59 | 2.28, 2.01, 2.41 | 1.44 |
| Appends/s, 64 appenders | 21,630, 21,480, 23,250 | 15,280, 18,650, 14,180 | 0.71 |
| Small files/s, separate directories | 2,591, 1,692, 2,690 | 414, 1,987, 1,602 | 0.62 |
| Small files/s, one directory | 692, 725, 784 | 340, 466, 546 | 0.64 |
| First `stat`, calls/s | 20,500, 14,170, 21,370 | 20,180, 8,110, 18,320 | 0.89 |
| `ls -l` of 5,000 entries, s | 1.41, 1.55, 1.20 | 2.67, 1.67, 1.53 | 1.19 |
| Sequential read, MB/s | 499, 319, 542 | 94.2, 147, 158 | 0.29 |
| Zipf reads/s | 34,470, 14,820, 38,540 | 11,480, 17,220, 23,890 | 0.50 |
| Unaligned writes, 1 writer, MB/s | 131, 81.8, 133 | 90.2, 88.5, 90.4 | 0.69 |
| Reading that file, MB/s | 607, 710, 745 | 296, 423, 436 | 0.60 |
| Unaligned writes, 16 writers in one file, MB/s | 629, 397, 650 | 101, 229, 243 | 0.36 |
| Reading that file, MB/s | 880, 585, 858 | 298, 510, 485 | 0.56 |
| 64 KiB writes with 6 tailing readers, MB/s | 16.8, 20.0, 21.7 | 8.47, 13.3, 14.2 | 0.67 |
| Go client, write, MB/s | 1,066, 1,321, 1,090 | 638, 1,070, 1,108 | 0.98 |
| Go client, read, MB/s | 2,177, 2,612, 1,675 | 1,231, 1,750, 2,210 | 0.80 |
| `nereid cp` in, MB/s | 1,027, 1,297, 860 | 528, 879, 1,004 | 0.86 |
| `nereid cp` out, MB/s | 1,152, 1,417, 964 | 852, 929, 1,211 | 0.81 |
| Handoff, 1 worker, 4 MiB writes, MB/s | 268, 264, 188 | 104, 142, 177 | 0.54 |
| Handoff, 8 workers, 4 MiB writes, MB/s | 717, 825, 713 | 448, 637, 608 | 0.85 |
| Handoff, 1 worker, 16 KiB writes, MB/s | 13.3, 15.4, 9.62 | 3.73, 7.84, 7.92 | 0.59 |
| Handoff, 64 workers, 16 KiB writes, MB/s | 181, 196, 103 | 48.0, 65.8, 122 | 0.36 |

Writes have become slower since 0c7ca11. The sync of the marker ([K5](../bugs/k5-machine-snapshots.md)) alone adds 48 to 72% to a 4 KiB write.

## At 0c7ca11

`SIZE_DIVISOR=2 scripts/bench.sh` ran three times each on e840ad4 and 0c7ca11, alternately, on a virtual machine with 32 AMD EPYC cores that ran nothing else. No call failed. The figures were cut off after two decimals, which lost that of one worker with 16 KiB writes; its ratio at 86e27ad was 0.88. The ratio is of the medians. No figure was traced to a commit.

| Case | e840ad4 | 0c7ca11 | Ratio |
|---|---|---|---|
| 4 KiB write, p50, ms | 0.94, 1.01, 0.88 | 1.04, 1.10, 1.12 | 1.17 |
| 128 KiB write, p50, ms | 1.55, 1.61, 1.48 | 1.57, 1.83, 1.67 | 1.08 |
| Appends/s, 64 appenders | 22,688, 22,370, 24,082 | 21,069, 19,513, 20,606 | 0.91 |
| Small files/s, separate directories | 2,456, 2,227, 2,723 | 2,524, 2,454, 2,595 | 1.03 |
| Small files/s, one directory | 701, 754, 813 | 770, 746, 764 | 1.01 |
| First `stat`, calls/s | 21,631, 18,107, 22,413 | 16,771, 18,095, 16,139 | 0.78 |
| `ls -l` of 5,000 entries, s | 1.43, 1.50, 1.19 | 1.99, 1.98, 1.86 | 1.38 |
| Sequential read, MB/s | 487, 439, 424 | 167, 180, 190 | 0.41 |
| Zipf reads/s | 35,290, 36,190, 35,820 | 26,634, 27,934, 28,492 | 0.78 |
| Unaligned writes, 1 writer, MB/s | 141, 134, 138 | 120, 119, 121 | 0.87 |
| Reading that file, MB/s | 733, 754, 775 | 463, 533, 491 | 0.65 |
| Unaligned writes, 16 writers in one file, MB/s | 604, 640, 589 | 325, 341, 332 | 0.55 |
| Reading that file, MB/s | 878, 906, 820 | 525, 543, 530 | 0.60 |
| 64 KiB writes with 6 tailing readers, MB/s | 22.0, 26.1, 21.5 | 16.1, 16.7, 17.5 | 0.76 |
| Go client, write, MB/s | 1,230, 1,427, 1,268 | 1,319, 1,326, 1,235 | 1.04 |
| Go client, read, MB/s | 1,767, 2,309, 2,037 | 2,127, 2,045, 2,294 | 1.04 |
| `nereid cp` in, MB/s | 1,040, 1,165, 1,154 | 1,221, 1,206, 1,264 | 1.06 |
| `nereid cp` out, MB/s | 1,294, 1,179, 1,224 | 1,250, 1,176, 1,181 | 0.96 |
| Handoff, 1 worker, 4 MiB writes, GB/s | 0.25, 0.24, 0.24 | 0.18, 0.20, 0.20 | 0.83 |
| Handoff, 8 workers, 4 MiB writes, GB/s | 0.74, 0.76, 0.76 | 0.63, 0.66, 0.69 | 0.87 |
| Handoff, 64 workers, 16 KiB writes, GB/s | 0.18, 0.18, 0.17 | 0.14, 0.16, 0.17 | 0.89 |

By reading, the 16 writers pay for N30, after which the writes of one mount to one file take turns. Large reads pay for K13, after which they are copied twice more. In the same comparison at 053a9eb, the sequential read had a ratio of 0.81 and `ls -l` of 0.92, so later fixes cause most of their loss.

The sequential read alone, in three more alternating runs of five reads each, gave 356 to 573 MB/s at e840ad4 and 117 to 206 at 48617d3. In a CPU profile of 32 KiB reads, 42% of the mount's time in `Read` is the inspection of the caller's buffer, which N16 and T37 added.
