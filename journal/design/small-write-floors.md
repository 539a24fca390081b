# The floors of small writes

## Problem

The targets for small writes are missed, and [the markers](parallel-marker.md) were the suspect. This entry measures what removing each remaining cost could gain. **No design that was tried reaches a target for one stream.** [The next section](#each-missed-target) has the prototypes that are in the history. Those of the other sections were not committed.

The ratios to c351041 are from the scorecard of 44c092f on an idle machine. The bound multiplies each by the gain of the fastest prototype below, which is unsafe, so it is an extrapolation.

| Case | Target | Ratio | Bound | Redesigns that were tried |
|---|---|---|---|---|
| 4 KiB write | 2 | 1.27 | 1.9 | Two copies; no rows; the sync on the reader; no synced marker |
| 1 × 16 KiB | 2.2 | 1.26 | 1.8 | The same, and one flush |
| 1 × 128 KiB | 1.8 | 1.33 | 1.9, or about 1.5 with the marker | The same, and a copy of each frame in the marker |
| 64 × 16 KiB | 2.5 | 1.15 | 1.5 | A pipelined marker; [shared calls](coalesced-records.md), which were kept |
| 64 appenders | 1.6 | 1.09 | 1.2 | One commit for all mounts; no synced marker |
| `sendfile` | 4 times `cp` | 7.1 to 8.5 times | 4.7 times | Staging ahead, emulated |

## Each missed target

03b721dc has the prototypes and `scripts/bench_floors.py`, which alternated them with c351041 and `write-floor` three times on an idle 32-core EPYC, before a rebase of that commit. "Default" and every prototype include the [assembly of checkpoints](checkpoint-assembly.md), which was removed too. The files of one stream and of 16 × 1 MiB have half the scorecard's size.

The floor is a bare write: one TCP round trip and one synced overwrite on each node. It has no FUSE, TLS, marker, checkpoint or read, so **it does not prove a target unreachable**.

| Case | Target | c351041 | Default | Floor | Redesign | Its result |
|---|---|---|---|---|---|---|
| 4 KiB write, µs | 873 | 1,735, 1,800, 1,746 | 1,253, 1,367, 1,288 | 480, 510, 470 | `poll` | 1,452, 1,446, 1,248 |
| 1 × 16 KiB, MB/s | 16 | 6.6, 7.3, 7.5 | 8.6, 8.2, 9.8 | 22, 27, 33 | `poll` | 8.3, 9.3, 8.3 |
| | | | | | `halves` | 9.4, 9.4, 9.4 |
| 1 × 128 KiB, MB/s | 72 | 42, 35, 40 | 43, 41, 49 | 170, 161, 190 | `poll` | 37, 43, 44 |
| | | | | | `marker` | 42, 44, 47 |
| | | | | | `halves` | 43, 45, 45 |
| 64 × 16 KiB, MB/s | 343 | 130, 137, 145 | 147, 134, 141 | 184, 227, 246; with 16 records in each write, 566, 629, 688 | `poll` | 78, 77, 71 |
| | | | | | `marker` | 125, 145, 155 |
| | | | | | `halves` | 135, 147, 148 |
| | | | | | `window` | 115, 145, 140 |
| 16 × 1 MiB, MB/s | 646 | 390, 380, 370 | 545, 490, 567 | 1,079, 1,092, 1,229 | `long` | 436, 426, 410 |
| 64 appenders, 1,000/s | 22.4 | 14.0, 13.7, 15.2 | 17.2, 15.4, 17.7 | 74, 79, 83, as 64 over the latency of four writers | `serial` | 14.6, 14.8, 15.4 |
| | | | | | `window` | 11.6, 11.5, 12.8 |
| `sendfile`, MB/s | 77, a quarter of `cp` | 24, 22, 25 | 31, 29, 32 | 101, 94, 115 | `ahead` | 41, 46, 44 |
| | | | | | `poll` | 28, 33, 33 |
| | | | | | `marker` | 30, 34, 35 |
| | | | | | `halves` | 28, 31, 31 |
| [60 nodes](handoff-on-separate-machines.md), 480 × 128 KiB, GB/s | Above 1.72, and three times c351041 | 0.38 on other machines | 1.13 at bcf9fd4 | 2.65, with the read | Assembly | 4.62 network bytes per byte instead of 5.2, on one machine. **Not run on 60 nodes.** |
| 480 × 16 KiB, GB/s | 0.53, and three times c351041 | 0.14 on other machines | 0.509 at bcf9fd4 | 0.89, with the read | Assembly | 4.85 instead of 5.35, likewise |

| Prototype | Design |
|---|---|
| `poll` | The connection's reader stores and syncs the record, and the writer polls for its quorum |
| `marker` | The marker syncs in parallel with frames of up to 256 KiB |
| `halves` | A record is two halves and their parity. Unsafe: the fence does not decode them. |
| `window` | A node starts at most one sync in 2 ms |
| `long` | Concurrent writes of 1 MiB stay in their logs, whose nodes assemble fragments |
| `serial` | The appends of all mounts share one command at a time |
| `ahead` | Records have no data, as if it had been staged ahead. Unsafe: only the checkpoint stages it. |

Only `ahead` gains clearly. It is an upper bound for its design, and still takes 6.3 to 7.3 times as long as `cp`, where the default takes 10.

## Why the marker stays before the acknowledgement

Let a node acknowledge a write with no durable change outside its data disk. Then let it lose power, and roll that disk back to a snapshot from just before the write. Every disk now equals its state after a power loss at the time of the snapshot. With the write's other node down, the first history must be fenced and the second must serve, so no design does both.

Any two nodes of three may be the ones that return. A write therefore needs two synced markers, and, since a marker directory may be lost, two synced logs. Evidence in a peer or a client does not replace them, because both can be down. Four synced writes are the minimum, and the variant with two copies below makes exactly those.

## Method

A prototype read its switches from shared memory. The load generator changed them every 40 to 160 ms and discarded the first quarter of each period, so all variants met the same load of the machine, which was 35 to 65 on 32 cores. Two equal variants for one stream gave 476 and 479 writes/s. Six nodes and four mounts shared one disk. Each series is one run of 6 to 28 s.

## One stream

Median µs, and writes/s. Only the rows of one series are comparable.

| Series | Variant | 4 KiB | 16 KiB | 128 KiB |
|---|---|---|---|---|
| 1 | Unchanged | 1,056; 843 | 1,274; 647 | 1,846; 476 |
| 1 | Two copies instead of three | 1,008; 840 | 1,267; 631 | 1,811; 458 |
| 1 | A copy of each frame in the marker | | | 1,810; 500 |
| 1 | No synced marker (unsafe) | 894; 1,014 | 1,047; 818 | 1,351; 624 |
| 2 | Unchanged | 1,729; 489 | 1,795; 476 | 2,629; 275 |
| 2 | a: no `statfs` | | 1,774; 471 | |
| 2 | b: no engine rows for the record and the counter (unsafe) | | 1,730; 470 | |
| 2 | c: no renames (unsafe) | | 1,662; 493 | |
| 2 | d: the connection's reader stores and syncs | | 1,694; 481 | |
| 2 | e: no timers in the holder's wait (unsafe) | | 1,691; 489 | |
| 2 | a to e | 1,520; 553 | 1,541; 516 | 2,321; 302 |
| 2 | a to e, and no synced marker | 1,159; 726 | 1,144; 684 | 1,774; 394 |
| 2 | One flush for both files ([rejected](parallel-marker.md#under-load)) | | 1,488; 547 | |

I expected two copies to gain a third of the disk's time. The writer then waits for the slower of two nodes instead of the second of three, which takes it all back. Variants a, b, d and e each changed the rate by under 3%, so none was made safe and kept. Variant d also leaves pings unanswered while a disk stalls.

A fast write of 16 KiB took 1,108 µs in a trace of the system calls:

| Step | µs |
|---|---|
| The FUSE request, the caller's inspection and the record | 165 |
| Three sends, and the nodes' wakeups | 135 |
| In a node, until its first write | 165 |
| Six writes and six flushes, which the virtual disk serves in turn | 425 |
| The rename and the reply | 100 |
| In the mount, and the FUSE reply | 115 |

**The inode writes** are 2.8 to 3.0 of 16 to 18.5 requests. Each write sets `mtime` if the 4 ms clock has ticked, and the profile shows `fdatasync` writing that inode on this ext4 without a journal. I know no interface with which a program omits that update.

## Many streams and appenders

| Load | Variant | Calls/s | Verdict |
|---|---|---|---|
| 64 × 16 KiB | Unchanged | 8,849 | |
| | The marker of one frame syncs during the write of the next | 9,550 | With shared calls it gained nothing: 13,020 against 13,071. |
| | A copy of each frame up to 512 KiB in the marker | 9,796 | It sends the whole log through the system disk. |
| | No synced marker | 11,524 | Unsafe |
| 64 appenders | Unchanged, in two series | 9,197, 8,862 | |
| | One command in progress at the leader | 7,859, 8,454 | |
| | And it waits for the mounts of the last one | 7,802, 7,814 | The disk is idle while the callers return. |
| 64 and 300 appenders | Unchanged | 11,286 and 44,728 | |
| | No synced marker | 12,616 and 48,026 | Unsafe |

The 300 appenders are threads on four mounts. They say nothing about [300 separate clients](metadata-scale.md#appends-of-many-clients), whose network limits them to 32,000/s.

## `sendfile`

Seconds for 40 MiB, in five alternating runs:

| | |
|---|---|
| `cp` | 0.20, 0.18, 0.19, 0.20, 0.18 |
| `sendfile` | 1.56, 1.34, 1.35, 1.44, 1.57 |
| Staging ahead, emulated | 0.93, 0.90, 0.91, 0.98, 1.06 |

The [safe redesign](ordinary-programs.md#not-built) stages the source ahead, and makes each 64 KiB valid with a record without data. The emulation ran `cp` beside 640 delegated writes of 8 bytes, which are that design's messages and syncs without its checks. It takes 4.7 to 5.7 times as long as `cp`. Every design needs one durable write for each request, because a signal can end the call after any of them. The target is below that floor, so the protocol was not changed.

## Programs

Seconds in three alternating runs at a load average of about 190, with each output compared through another mount. The input has 23 MB, that of `awk` 5.4 MB, and that of `samtools sort` 150,000 reads.

| | `cp` | `sendfile` | `awk` | `zcat` | `pigz` | `rsync` | `samtools sort` |
|---|---|---|---|---|---|---|---|
| Local ext4, buffered | 0.02, 0.02, 0.02 | 0.04, 0.04, 0.05 | 0.03, 0.04, 0.03 | 0.13, 0.15, 0.15 | 0.44, 0.38, 0.64 | 0.10, 0.11, 0.18 | 1.54, 1.39, 1.66 |
| c351041 | 0.28, 0.21, 0.23 | 1.59, 1.40, 1.31 | 3.05, 2.69, 3.45 | 3.05, 3.85, 4.29 | 1.10, 0.71, 1.30 | 0.80, 0.59, 0.95 | 1.81, 1.66, 2.22 |
| f47d000 | 0.21, 0.16, 0.14 | 1.94, 1.18, 2.04 | 1.90, 1.88, 2.47 | 2.98, 1.86, 3.59 | 0.96, 0.63, 1.18 | 0.73, 0.50, 0.96 | 1.91, 1.77, 2.09 |

`awk` and `zcat` have the widest gaps to their local times beside `sendfile`. Each waits for one durable write of 4 to 64 KiB at a time.
