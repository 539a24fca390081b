# The speed of erasure-coded writes

A large write left its worker three times, which bounded the handoff. With 4+2 it leaves 1.5 times.
[key-first-payloads.md](key-first-payloads.md) has the protocol. Handoffs are `nereid bench handoff` with 4 MiB writes, in verified GB/s.
Commas separate alternating runs on fresh clusters. No handoff on separate machines had a failed call. MooseFS keeps three
copies, buffers its writes and does not sync them.

## Separate machines

Six storage and six worker machines of 4 cores, joined by tunnels that use those cores, with a round trip of 3 ms. Two such rigs differed by a factor of two.

**The final series** (6fe20b0; files of 384 MiB for 6 writers and 224 MiB for 24, about half of that for MooseFS):

| | 6 writers | 24 writers |
|---|---|---|
| d97b26b | 0.111, 0.154, 0.101 | 0.170, 0.304, 0.180 |
| **4+2** | 0.218, 0.216, 0.155 | 0.348, 0.311, 0.276 |
| Ratio (target 2) | 1.96, 1.40, 1.53 | 2.05, 1.02, 1.53 |
| Three copies | 0.202, 0.149 | 0.315, 0.241 |
| MooseFS | 0.091, 0.089 | 0.236, 0.225 |
| A bare write, summed over the workers: 4+2 / three copies | 0.88 / 0.39 | 1.35 / 0.85 |

One worker of this rig had under half the bare rate of the others (0.10 against 0.17 to 0.33 GB/s), and a handoff ends with its slowest worker.

**An earlier rig** (3c0f657 to 50d9349, with coded ranges placed by a patch; files of 192 to 384 MiB):

| | 6 writers | 24 writers |
|---|---|---|
| d97b26b | 0.206 | 0.290, with a stall of 5.1 s |
| 4+2, one late member avoided for 2 s | 0.351, 0.326, 0.305 | 0.531, 0.473, 0.427 |
| **4+2, only a member that is late twice** | 0.302, 0.356 | 0.578, 0.690 |
| ... with CUBIC instead of BBR | 0.268 | 0.574 |
| ... with one connection instead of four: BBR, CUBIC | 0.310, 0.390 | 0.579, 0.628 |
| Three copies | 0.265 | 0.448 |
| A bare write: 4+2 / three copies | 1.00 / 0.49 | 1.48 / 0.93 |

With 3.05 GB/s of network, which was not measured again, its limit for 24 writers is 0.92. The handoff reached 63 and 75% of that; the target was 80%.

The first policy for late members fed on itself: on a saturated network, one pause made writers send three copies, which made more members late.
The machines were 20 to 45% busy. Of 49 ms for one of six writers' writes, a member took 3 and the extent's commit about 9. The rest is mostly the
transfer, for which a bare write needs 25.

Single runs on the final rig:

| Case | Result |
|---|---|
| 12 nodes, 24 writers, files of 96 MiB: 4+2, 5+3 | 0.429, 0.475. The difference is within the noise, so 4+2 stays the default. |
| The same with one node killed | 0.301: 70% of the healthy rate |
| Six readers with `dd`, no node and one of six killed | 1.04 and 0.81 GB/s: 78%. The run reached its time limit during the case with two killed. |
| Repair of one node of 12 | 1.59 GB of fragments in about 6 s, 0.37 GB/s at the peak. It reads four times that. |
| One writer of 1 MiB, before and during that repair | p50 28 and 38 ms; p99 82 and 127 ms |

## One machine

32 cores, one disk, 6 nodes and 4 mounts, files of 512 MiB. The first run waited five times as long for its host's processors as the others.

| | 1 worker | 8 workers | CPU s per GB, 8 workers |
|---|---|---|---|
| d97b26b | 0.200, 0.212, 0.222 | 0.245, 0.344, 0.369 | 30.1, 18.9, 18.0 |
| **4+2** | 0.146, 0.234, 0.240 | 0.290, 0.725, 0.722 | 30.5, 12.9, 13.4 |
| ... without overlapping a member's two syncs | 0.160, 0.231, 0.236 | 0.403, 0.711, 0.683 | 20.2, 13.3, 13.7 |
| ... encoding on one core instead of four | 0.193, 0.238, 0.235 | | |
| Three copies | 0.174, 0.220, 0.222 | 0.285, 0.361, 0.364 | 26.9, 20.5, 20.1 |
| MooseFS | 0.120, 0.244, 0.252 | 0.256, 0.452, 0.422 | 48.4, 23.7, 24.1 |

`fio` wrote the same 7.2 GB with syncs at 1.53 to 1.63 GB/s, which allows 0.91 to 0.96 before any read.

| Reads | Zipf, 16 KiB, calls/s | Four mounts, one file, GB/s |
|---|---|---|
| d97b26b | 18,700, 34,100, 26,900 | 2.27, 3.19, 2.49 |
| **4+2** | 18,800, 36,600, 24,100 | 2.66, 3.52, 2.91 |
| ... without the nodes' cache | 22,400, 35,100, 28,800 | 2.53, 3.19, 2.53 |

- Overlapping the syncs gained 2 to 6% in the two quiet runs.
- Parallel encoding (223bf92) gained nothing, and was removed.
- The cache gains 5 to 15% for a shared file, and nothing for Zipf reads.

## What remains

One worker gains 1.1 times, not 1.6, and a GB costs 13 CPU seconds, not 10. Halving the bytes raised the flushes of one write to 21: six for the key,
six for the fragments, six for their records and three for the extent. On one disk the key's flushes queue behind the fragments (5 ms instead of 2, on a
busy machine), and the records' sync follows the key. A member could sync its record without waiting for the key, if it kept keyless
bytes after a restart until its logs are applied. The model's `WITHOUT_SYNC_OF_KEY` shows the loss without that rule. In a profile, the largest
costs are system calls (29%), AES (16%), copies (10%) and checksums (5%); the code itself takes 1%.

The shortest coded length, 256 KiB, has not been measured against small writes and reads.

## Reading with members down

`dd` read 1 GiB through a mount of 12 nodes on one machine of 8 cores, twice in each state (5bcf665): 1.1 and 0.82 GB/s with all nodes, 1.3 and 1.4 with one killed, and 1.1 and 1.3 with two. The bytes were then compared, and `fsck` counted 224 of 256 chunks as lacking a fragment. One machine hides the network bytes of decoding, so this shows only that such reads do not stall.
