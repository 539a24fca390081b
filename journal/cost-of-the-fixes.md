# What the bug fixes cost

`SIZE_DIVISOR=2 scripts/bench.sh` ran three times each on e840ad4 and 053a9eb, alternately, on a virtual machine with 32 AMD EPYC cores that ran nothing else. No call failed. The host was contended in the second run of 053a9eb and the third of e840ad4. The ratio is of the medians. No figure was traced to a commit, and the fixes after 053a9eb were not measured.

| Case | e840ad4 | 053a9eb | Ratio |
|---|---|---|---|
| 4 KiB write, p50, ms | 1.01, 0.93, 1.04 | 0.99, 1.09, 1.03 | 1.02 |
| 128 KiB write, p50, ms | 1.56, 1.59, 1.81 | 1.54, 1.96, 1.62 | 1.02 |
| Appends/s, 64 appenders | 24,379, 22,125, 22,067 | 21,992, 19,472, 22,102 | 0.99 |
| Small files/s, separate directories | 2,574, 2,637, 2,668 | 2,562, 1,526, 2,553 | 0.97 |
| Small files/s, one directory | 809, 789, 859 | 757, 708, 756 | 0.93 |
| First `stat`, calls/s | 23,006, 22,968, 24,065 | 21,439, 13,323, 23,511 | 0.93 |
| `ls -l` of 5,000 entries, s | 1.51, 1.37, 1.32 | 1.36, 1.26, 1.21 | 0.92 |
| Sequential read, MB/s | 510, 475, 451 | 384, 393, 358 | 0.81 |
| Zipf reads/s | 34,950, 36,496, 41,807 | 30,906, 34,839, 33,839 | 0.93 |
| Unaligned writes, 1 writer, MB/s | 128, 136, 139 | 117, 140, 114 | 0.86 |
| Reading that file, MB/s | 666, 778, 516 | 522, 587, 499 | 0.78 |
| Unaligned writes, 16 writers in one file, MB/s | 587, 615, 661 | 340, 365, 338 | 0.55 |
| Reading that file, MB/s | 897, 921, 938 | 553, 620, 566 | 0.62 |
| 64 KiB writes with 6 tailing readers, MB/s | 19.1, 24.5, 26.1 | 17.3, 20.2, 18.7 | 0.76 |
| Go client, write, MB/s | 1,185, 1,401, 1,438 | 1,252, 1,350, 1,370 | 0.96 |
| Go client, read, MB/s | 2,336, 2,201, 2,352 | 2,013, 2,398, 2,426 | 1.03 |
| `nereid cp` in, MB/s | 1,044, 1,266, 1,316 | 1,227, 1,236, 1,346 | 0.98 |
| `nereid cp` out, MB/s | 1,231, 1,215, 1,253 | 1,295, 1,309, 1,438 | 1.06 |
| Handoff, 1 worker, 4 MiB writes, MB/s | 258, 244, 228 | 201, 216, 215 | 0.88 |
| Handoff, 8 workers, 4 MiB writes, MB/s | 740, 767, 780 | 741, 662, 743 | 0.97 |
| Handoff, 1 worker, 16 KiB writes, MB/s | 13.0, 14.2, 11.7 | 11.9, 12.2, 12.1 | 0.93 |
| Handoff, 64 workers, 16 KiB writes, MB/s | 190, 189, 109 | 160, 166, 156 | 0.85 |

By reading, the 16 writers pay for N30, after which the writes of one mount to one file take turns. Large reads pay for K13, after which they are copied twice more.
