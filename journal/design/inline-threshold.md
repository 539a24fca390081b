# The inline threshold

## Problem

An inline byte reaches each replica's disk about five times: in the log entry, in the applied row, in a flush, in part of a compaction, and as a payload after the fold. A staged byte reaches it once, but its write waits for three syncs in series. Where should one end and the other begin?

## Options

- **Inline:** one log entry.
- **Staged:** a payload and a log entry in a data range, then a log entry at the inode.
- **Payload with one entry:** the client sends the payload to the replicas of the inode's range, and one entry puts the intent there and inserts the extent. The prototype is commit 4d3b6a5, which the next commit reverts. It never folds, so these figures are its best case. A real one must fold, or a large file stays in one range.

## Measured

Six nodes and four mounts with TLS on one otherwise idle 32-core machine with one disk. The handoff is `nereid bench handoff --sync --write-size 16KiB`, with files of 8 to 24 MiB for one worker and 2 to 8 MiB for 64. Inline has 4 to 12 runs per cell, and each other cell one run.

| | Inline | Staged | Payload with one entry | MooseFS (no sync) | CephFS |
|---|---|---|---|---|---|
| 128 KiB write, p50 in ms | 2.8 to 3.5 | 4.0 | 2.6 | 2.6 | |
| The same, p99 | 8.9 to 10.1 (once 21) | 5.7 | 4.1 | 3.3 | |
| Handoff, 1 worker, MB/s | 7.4 to 8.9 | 3.5 | 6.5 | 8.3 | 2.9 |
| Handoff, 64 workers, MB/s | 63 to 74 | 46 to 57 (on a shared machine) | 71 | 46 | 27 |
| Its disk writes per file byte | 16 to 17 | 5.7 | 4.4 | 4.2 | 4.4 |

The final code gave 7.0 MB/s for one worker, and 69 MB/s for 64 with files of 12 MiB. Twice the best peer would be 17 and 92 MB/s.

The one run of staged writes with 64 workers on the idle machine did not finish within 100 s. Three runs of a later build finished in 1 to 11 s, and the cause was not found.

## Decision

The threshold stays at 128 KiB. At 16 KiB inline wins or ties. At 128 KiB the prototype's median is about 15% lower and its tail much shorter, but that is before the fold that it needs, which would read and write every byte again. It would be a third write path for writes of about 64 to 128 KiB. It is the design to finish if the tail at that size, or the wear of the disk, matters most.

## What limits 64 workers

Their files share a directory, and so one range and three logs. At 17 bytes written per byte, a disk of 2.7 GB/s allows **160 MB/s**. Long before that, syncs queue behind flushes and payloads: on a shared machine the leader spent 4.6 of 6.8 s in syncs, with a median of 1.3 ms and a p99 of 15 ms, and its worker was 55% busy. Each file keeps up to 1 MiB inline until its window is full, which outlives a memtable, so nearly every byte is flushed.

| Variant, one run each | MB/s | Disk writes per byte | Peak MiB of a node |
|---|---|---|---|
| Unchanged, three runs | 63, 70, 70 | 16.5 to 16.9 | 570 to 600 |
| `L0CompactionThreshold` of 16 | 73 | 15.1 | 750 |
| Pebble's value separation from 2 KiB | 74 | 14.5 | 630 |
| Memtables of 64 MiB | 74 | 15.2 | 850 |
| Folds of 1 MiB | 73 | 16.9 | 580 |

None is clearly beyond the noise, so none is kept. The next step is structural: keep the Raft log in its own files, and apply without the engine's log. That would remove one of the five writes and halve the memtable traffic, but one log would no longer order everything ([replication-write-path.md](replication-write-path.md)).

That step was taken, with one log that still orders everything: [write-ahead-log.md](write-ahead-log.md).
