# The floors of a large handoff on one machine

Six nodes and four mounts share 32 cores and one virtual disk with other work, at load averages of 26 to 130. Commas separate runs.
Small differences were measured with all builds running at once, each on its own cluster. Such pairs differ by about 3% without a cause.
[Credit waits](credit-wait-placement.md) has the work for separate machines.

## Result

Ratios to c351041, from the scorecard on an idle machine. 44c092f also has other changes. **No target is met.**

| Case | 29a85d5 | 44c092f, median of three | Target |
|---|---|---|---|
| 1 × 4 MiB | 1.58 | 1.86 | 2.6 |
| 16 × 1 MiB | 1.59 | 1.42, from 356 to 595 MB/s | 1.7 |
| 8 × 4 MiB | 1.17 | 1.22, from 362 to 750 MB/s | 1.3 |
| ... CPU time per GB | 1.05 | 1.23 | 2 |
| 16 writers of one file | 2.09 | 2.64 | 3 |

A handed-off byte is written 1.69 times and read once. By calculation from [the disk's measured rates](large-write-limits.md#the-disk), that limits the
second and third case to 1,200 MB/s while the disk is fast, to 775 on average, and to about 330 in its slow stretches.

## Each miss, its floor and its redesign

| Case | Result; target | Floor | Redesign that was tried |
|---|---|---|---|
| 1 × 4 MiB | 1.86; 2.6 | Measured: 7.9 ms in series, or 350 MB/s where the target is 410 | Late keys with a parallel commit: no gain. Chunks in four parts: slower. |
| 16 × 1 MiB | 1.42; 1.7 | From the disk's measured rates: 330 to 1,200 MB/s | Late keys: the same rate, and about 10% less CPU time |
| 8 × 4 MiB | 1.22; 1.3 | The same | Late keys with a parallel commit: no gain |
| ... CPU time | 1.23; 2 | Measured: 5.9 s per GB, where the target is 7.1 | Late keys: 7 to 10%. [A record layer and cipher](tls-record-layer.md): 38% of a call, but rejected. |
| 16 writers of one file | 2.64; 3 | Measured: two commits of 8.5 ms in series | Late keys: no gain. No compaction: 404 to 587 MB/s instead of 460 to 495. |
| 60 nodes | 1.67 times MooseFS; 2 | [Measured](handoff-on-separate-machines.md): 4.35 GB/s, but at 2.66 the median node is only 19% idle | [Placement by credit waits](credit-wait-placement.md), kept. Fewer packets and wakeups: no gain on one machine. |
| ... with faults | 81% and 3.9 s; 90% and 2 s | Measured: a call of 3.4 s without any fault. **The rate has no measured floor.** | No wait for a suspected member: no gain on one machine |

## Four further attempts

8b114a89 ("Try four changes to large writes") has them all. They ran on four shared cores, and the first two tables with an MTU of 60,000 and `GOMAXPROCS=2`.

**Fewer packets and wakeups.** `TCP_CORK` joins the writes of a large frame, and `SO_RCVLOWAT` wakes its reader once in 256 KiB.

| | Unchanged | Cork | Watermark |
|---|---|---|---|
| A call of 1 MiB at 800 Mbit/s, CPU ms | 3.4, 3.5, 3.9 | 4.1, 4.2, 4.2 | 3.2, 3.3, 3.5 |
| ... packets | 28 to 29 | 28 | 28 |
| At 10 Gbit/s, CPU ms | 2.8, 2.9, 2.9 | 2.9, 2.9, 3.4 | 3.0, 3.2, 3.3 |
| ... packets | 33 | 28 | 34 |
| A handoff by three workers, the nodes' CPU s per GB | 14.9 | 14.8 | 15.0 |
| ... packets per 4 MiB | 557 | 509 | 558 |

Neither saves time at both rates. Tunnels that cost time for each packet could favor the cork, which was not measured.

**Chunks in four parts.** Coding each MiB by itself overlaps the copy, the code, the network and the disk without a streaming RPC, but needs four keys.

| One worker | Unchanged | Four parts |
|---|---|---|
| MB/s | 125, 117 | 91, 97 |
| The nodes' CPU s per GB | 14.1, 15.8 | 23.8, 22.4 |

**No wait for a suspected member.** Twelve writers used 16 nodes with inbound links of 6 MiB/s, for 30 s. One node was killed for 20 s, and another paused for 4 s. Each cell is one run, and none had an error.

| MB/s; longest call, s | Unchanged | Relocation at the first suspicion |
|---|---|---|
| No fault | 27.1; 3.5 | 26.1; 2.8 |
| Faults | 20.6; 2.8 | 19.1; 3.6 |

**Other interfaces,** with 300 MB and two runs each, in MB/s: `nereid cp` wrote 274 and 359, and read 610 and 426. The Go client wrote 269 and 298, and read 584 and 700. Neither was changed.

**The rest of a node's profile** is flat: AES-GCM has 10%, the external marker 6%, CRCs 5% and copies in Go 4%. A read's second CRC, for its response, has 1.1%. It could be derived from the block checksums.

## CPU time

Eight workers with writes of 4 MiB, under `perf`, in seconds per handed-off GB, before the changes below:

| | Nodes | Mounts | Benchmark | Sum |
|---|---|---|---|---|
| For each byte: TLS, TCP, FUSE's copies, checksums, the code and the disk requests | 2.6 | 2.8 | 0.5 | **5.9** |
| The rest: the scheduler, Raft, Pebble, the logs' syncs and periodic work | 6.3 | 1.3 | | 7.6 |

The first row is the measured floor with `crypto/tls` and FUSE. The calculated 2.4 is that of a write alone. Half of c351041's time corresponds to 7.1 here,
so the target needs the second row to fall to a sixth. **It is missed.** Apart from the first two changes, that row's profile is flat.

| Change, by itself | Measure | Without | With | Kept |
|---|---|---|---|---|
| Timer slack for the monitor thread | Nodes, `GOMAXPROCS=2` | 10.1, 9.7, 9.0 | 7.5, 7.7, 7.3 | Yes |
| | Nodes, `GOMAXPROCS=32`, at a lower rate | 13.0, 14.4 | 11.8, 13.0 | |
| `ScanMarks` reads only the led ranges that have changed or had a mark | Nodes | 10.2, 9.7, 9.2 | 9.8, 9.6, 8.9 | Yes |
| Long socket writes bypass the scheduler, as short ones do | All | 15.4, 15.0, 14.0 | 15.1, 15.0, 13.9 | No |
| Socket buffers are reused last in, first out | All | 12.0, 11.3, 12.8, 12.4 | 11.5, 11.4, 12.7, 12.8 | No |
| Payload IDs begin with the time, so that their rows are adjacent | All | The same | 11.3, 11.5, 12.8, 12.6 | No |

The copy of the request takes 1.6% of a mount's time, and was left. A mount's page faults fall from 17,000 per GB to 3,000 after its first files.

## The runtime's monitor thread

Go's monitor thread sleeps for 20 µs at a time, and slows down only after 50 rounds in which it has taken no processor from a system call.
A node's disk requests keep it at its highest rate. It caused 47% of the nodes' context switches, and had 10 to 18% of their profile.

The runtime has no setting for this, but the kernel has one for each thread. `cmd/nereid/monitor_thread.go` gives that thread a timer slack of 1 ms.

| Nodes with `GOMAXPROCS=2` | Without | With |
|---|---|---|
| Context switches per GB, in thousands | 190, 193, 183 | 90, 98, 95 |
| 4 KiB write, median ms | 1.30, 1.24, 1.76 | 1.32, 1.23, 1.70 |
| Small files/s, 8 workers | 407, 503, 474 | 424, 516, 471 |
| 8 streams of 16 KiB, MB/s | 20, 24, 25 | 19, 23, 25 |
| ... CPU seconds of the nodes per GB | 136, 117, 102 | 119, 99, 89 |

It relies on the monitor being the process's second thread, which a test checks, and it needs `CAP_SYS_NICE`. While every processor waits for the
disk, another goroutine can wait 2 ms. Mounts would save about 7% of their time, but their idle readers hold processors, so they keep the default.

## Reservations: a redesign that gains little

I expected the key's Raft entry to be the largest cost. Two unsafe prototypes bound what its removal can gain. They were not committed, because they lose data.

- **Late keys.** A member acknowledges after its fragment and its index are synced. The writer commits a stripe's keys afterwards, in one entry.
- **Late keys and a parallel commit.** The extent also commits while the fragments travel.

| Alternating runs | Unchanged | Late keys | With a parallel commit |
|---|---|---|---|
| 1 × 4 MiB, MB/s | 242, 283, 178 | 211, 231, 188 | 300, 181, 213 |
| 8 × 4 MiB, MB/s | 748, 706, 536 | 665, 621, 535 | 755, 555, 304 |
| ... CPU seconds per GB | 12.2, 12.2, 11.7 | 12.1, 10.9, 10.6 | 11.5, 11.2, 12.4 |
| 16 × 1 MiB, MB/s | 495, 415, 512 | 447, 422, 544 | |
| ... CPU seconds per GB | 20.8, 23.1, 20.6 | 19.2, 21.1, 17.5 | |
| 16 writers of one file, MB/s | 495, 460, 493 | 443, 307, 429 | |

The load average rose from 31 to 82 during the first three rows, so the rates exclude only a large gain. The CPU time falls by 7 to 10%. Each member
still syncs its log for the index and applies every key, and the key's round trips already overlap the transfer. A safe version would add the entries
of the reservations themselves, so it was neither modeled nor built.

## One write of 4 MiB

Median ms from the FUSE request, in the faster of two runs (269 MB/s):

| Copied | Encoded | First and last fragment received | Written | Synced | Acknowledged | Extent committed | Next request |
|---|---|---|---|---|---|---|---|
| 0.5 | 0.8 | 1.9, 2.4 | 5.2 | 6.0 | 6.9 | 8.8 | 11.0 |

The one disk takes 3.9 ms for the six fragments, the extent's commit 1.9, and the benchmark's generator and the kernel's copy 2.1. Those are in series,
so the measured floor is 7.9 ms, against 11.0. With the reads, that allows about 350 MB/s, where the target is about 410. Sending in slices could start the
disk about 1.5 ms earlier, by calculation, and would need a streaming RPC. It was not built.

## Sixteen writers of one file

The mean write has 0.6 MB. The commits of its keys and of its extent take 8.5 ms each, in series, and 1.3 ms on an idle disk, which they here share
with the fragments. The bytes alone would allow about 1,200 MB/s: 1.6 are written per byte, at 2 GB/s. By the counts of requests, about two in five keys come
from the compaction of scattered inline extents. Without any compaction the rate was 553, 404 and 587 MB/s, which bounds what batching those could gain.
