# A marker that syncs in parallel with the log

## Problem

Each sync of the log was followed by two renames and the `fsync` of a directory, a third of a small write. That order was necessary. If a marker can be durable before the log, the state "marker at frame N, log at N - 1" follows both from a power loss, which must not fence, and from the rollback of an acknowledged frame, which must.

## Options

A test program with three concurrent writers on one ext4 disk without a journal. Each writes 8 KiB, and the time is until the second has finished. The variants alternated, 1,860 times each, on a shared machine.

| Variant | p10 / p50, µs | Verdict |
|---|---|---|
| Only the log | 243 / 309 | The floor |
| And the internal rename | 272 / 343 | Misses a rollback into the last 200 ms before a power loss |
| Then the external rename and the directory's `fsync` | 617 / 745 | The former design |
| Then an overwritten block and the rename | 523 / 664 | Kept for large frames |
| **A copy of the frame and the rename, in parallel** | 412 / 516 | Chosen |
| Both writes, and one `fdatasync` | 389 / 480 | Rejected: see below |

The copy removes the ambiguity, because a start need not know which of the two has happened: it puts frame N back into the log. A rollback of more than that frame fences as before.

Skipping the sync when the marker directory is on the data disk would gain 170 µs more, in the benchmark's own setup. It was rejected: a restore of files from just before a power loss would go unnoticed.

## Under load

On an idle machine, this raised the 4 KiB write from 1.06 to 1.2 times the release, and small files not at all. Other changes landed between those runs. I had measured one sync at a time, but six busy nodes saturate one disk, and each `fdatasync` then waits for the flushes of the others. Medians in µs of six writers in a loop, in two runs on a shared machine:

| Variant | First run | Second run |
|---|---|---|
| The log and the internal rename | 1,937 | 960 |
| The former design | 4,548 | 2,824 |
| An overwritten block afterwards | 4,951 | 2,485 |
| A copy in parallel | 3,571 | 1,882 |
| The same, with both syncs started together | | 2,090 |
| Both writes in parallel, and one `fdatasync` | 2,652 | 1,647 |

The last was built for a marker on the log's own ext4 filesystem, and rejected. No interface promises that the sync of one file covers another, so it needs a detection of the filesystem and a fallback. A crash test can only model that flush, and the recommended setup with two disks gains nothing.

## Details

- **The copy is encrypted** with a key in the store. An operator may encrypt only the data disk.
- **A restored frame can name payloads that the rollback has removed.** That is a restore of only the payloads, which `payload.Open` already finds.
- **The first frame of a segment is not copied**, because a rollback can remove the segment.
- **If the file cannot be written**, as on a full system disk, the rename and the directory's `fsync` remain.
- **Only frames of up to 32 KiB are copied.** I expected larger copies to be slower, and they were not (below). But they would send the whole log through the system disk, and the handoffs that have large frames are limited by disk bytes.

| Frame, KiB | Position after the log | Copy in parallel | Log alone, over zeros | Log alone, into allocated blocks |
|---|---|---|---|---|
| 8 | 1,531 | 1,107 | 640 | 958 |
| 20 | 1,622 | 1,285 | 789 | 1,298 |
| 64 | 2,795 | 1,705 | 733 | 1,323 |
| 132 | 2,296 | 2,093 | 1,052 | 1,825 |

These are the p10 in µs of 90 alternating samples, on a saturated machine.

## Zeros in new segments

In that run, the zeros of one segment took 30 to 81 ms, and a sync without them 0.3 to 0.8 ms longer. They therefore pay from about 100 frames per segment. A new segment is only allocated if the frames of the last one averaged 64 KiB or more. One stream of 16 KiB writes still pays for zeros until the log reuses its segments.
