# What the bug fixes cost

`SIZE_DIVISOR=2 scripts/bench.sh` ran three times each on e840ad4 and 86e27ad, alternately, on a virtual machine with 32 AMD EPYC cores that ran nothing else. No call failed. The host was contended, most in the second run of e840ad4. The ratio is of the medians. No figure was traced to a commit.

| Case | e840ad4 | 86e27ad | Ratio |
|---|---|---|---|
| 4 KiB write, p50, ms | 0.96, 1.04, 1.17 | 1.08, 1.32, 1.11 | 1.07 |
| 128 KiB write, p50, ms | 1.72, 1.79, 2.03 | 1.64, 1.88, 1.76 | 0.98 |
| Appends/s, 64 appenders | 22,115, 22,291, 17,404 | 21,251, 19,449, 21,732 | 0.96 |
| Small files/s, separate directories | 2,231, 2,077, 2,154 | 1,714, 2,291, 2,443 | 1.06 |
| Small files/s, one directory | 734, 647, 695 | 708, 730, 631 | 1.02 |
| First `stat`, calls/s | 18,702, 15,442, 15,942 | 18,046, 20,589, 11,609 | 1.13 |
| `ls -l` of 5,000 entries, s | 1.50, 1.53, 1.27 | 2.04, 2.13, 1.63 | 1.36 |
| Sequential read, MB/s | 465, 426, 382 | 186, 185, 189 | 0.44 |
| Zipf reads/s | 33,587, 25,704, 30,002 | 26,962, 29,469, 31,077 | 0.98 |
| Unaligned writes, 1 writer, MB/s | 133, 110, 116 | 122, 106, 140 | 1.05 |
| Reading that file, MB/s | 686, 724, 586 | 483, 463, 521 | 0.70 |
| Unaligned writes, 16 writers in one file, MB/s | 562, 488, 481 | 326, 327, 357 | 0.67 |
| Reading that file, MB/s | 900, 833, 798 | 479, 497, 604 | 0.60 |
| 64 KiB writes with 6 tailing readers, MB/s | 18.9, 19.7, 22.3 | 17.7, 17.0, 20.2 | 0.90 |
| Go client, write, MB/s | 1,178, 1,125, 1,329 | 1,363, 1,317, 1,445 | 1.16 |
| Go client, read, MB/s | 2,186, 2,128, 2,338 | 2,395, 2,150, 2,488 | 1.10 |
| `nereid cp` in, MB/s | 1,118, 1,130, 1,204 | 1,328, 1,067, 1,125 | 1.00 |
| `nereid cp` out, MB/s | 1,316, 1,108, 1,242 | 1,265, 1,169, 1,249 | 1.01 |
| Handoff, 1 worker, 4 MiB writes, MB/s | 238, 228, 237 | 199, 193, 205 | 0.84 |
| Handoff, 8 workers, 4 MiB writes, MB/s | 782, 660, 728 | 659, 638, 751 | 0.91 |
| Handoff, 1 worker, 16 KiB writes, MB/s | 13.2, 10.8, 12.9 | 11.4, 10.0, 11.3 | 0.88 |
| Handoff, 64 workers, 16 KiB writes, MB/s | 166, 80, 133 | 166, 150, 169 | 1.25 |

By reading, the 16 writers pay for N30, after which the writes of one mount to one file take turns. Large reads pay for K13, after which they are copied twice more. In the same comparison at 053a9eb, the sequential read had a ratio of 0.81 and `ls -l` of 0.92, so later fixes cause most of their loss.

The sequential read alone, in three more alternating runs of five reads each, gave 356 to 573 MB/s at e840ad4 and 117 to 206 at 48617d3. In a CPU profile of 32 KiB reads, 42% of the mount's time in `Read` is the inspection of the caller's buffer, which N16 and T37 added.
