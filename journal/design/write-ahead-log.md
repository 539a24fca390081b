# The engine's own write-ahead log, and admission

## Problem

Raft entries and state shared Pebble's log and memtables. An inline byte passed through both twice, as an entry and as a
row, and cost 15 to 17 bytes of disk writes. A node that caught up after a fault filled four memtables, and Pebble then
[stopped every range](write-stalls.md).

## Designs

| Design | For | Against |
|---|---|---|
| Raft logs in their own files, state without a log (TiKV, CockroachDB) | Appends never enter Pebble | Two orders. A split, a snapshot, a removal or the freeing of a payload is durable only after a flush, while the log runs ahead. Each needs its own recovery rule, and payload locations need a log anyway. |
| Entries in their own files, state with Pebble's log | The smallest change | Each inline byte is still logged twice, and an entry with a payload needs two syncs. |
| One log, with "apply range R to index I" as a record | One order | Recovery needs the state machines before the node has opened. |
| **One log, with each apply logged as a delta against its entry** | One order, and recovery only replays batches | An append still inserts two small rows into Pebble. |

Only the last was built. It keeps the rule that a crash leaves a prefix, so no code for splits, snapshots, removals,
payload references or the write counter changed its logic.

The first guess was that separate logs would end the stalls. They would not: an apply blocks its worker, and its client, in
any design. Only admission bounds what is applied, so that is a separate mechanism.

- **Which batches were flushed.** Each batch stores its log position under the key of one of 16 lanes. One key would need one
  lock around all insertions. Replaying a flushed batch is not harmless, because the payload index has counters.
- **Torn or corrupt.** A frame names the end of its predecessor, and is written only after that one is synced. A node on
  Pebble's log had opened a damaged one without an error in 10 of 20 runs of the corruption test.
- **Admission.** A budget that each flush refills blocks all large writes for as long as a flush takes, which is seconds on a
  saturated machine. A rate, derived from the last flush and lowered with each waiting memtable, slows them instead. The
  first version also paced the installation of a snapshot by time, under the replica's lock. That now waits only for flushes.

## Measured

Six nodes and four mounts on one otherwise idle 32-core machine with one disk, a fresh cluster per run, variants in
turn. The cases of `nereid bench` ran in the order of the columns: 2 s, 4 s, and 64 workers with files of 8 MiB in
writes of 16 KiB. Disk bytes are those of the whole device per byte written. Rows marked * skipped earlier cases, which
favors them by a few percent. Each block is one series, and other layers changed between the blocks.

| Variant | 4 KiB p50, ms | 128 KiB p50, ms | 128 KiB p99, ms | Handoff, MB/s | Disk bytes | Kept |
|---|---|---|---|---|---|---|
| Before (6bb4801) | 1.36, 1.29, 1.32 | 4.6, 3.0, 2.6 | 14.7, 8.6, 8.5 | 61, 64, 66 | 15.5 | |
| Own log (ab6568a) | 1.35, 1.29, 1.41 | 2.6, 2.1, 2.3 | 8.1, 8.8, 8.4 | 70, 74, 80 | 9.7 | yes |
| Also direct I/O | 1.45, 1.48, 1.29 | 2.4, 2.6, 2.1 | 8.2, 8.8, 8.0 | 77, 81, 77 | 9.7 | yes |
| That with value separation* | | 2.5, 2.2, 2.0 | 8.2, 8.5, 8.1 | 78, 83, 85 | 7.9 | no |
| | | | | | | |
| Applies without copies* | | | | 89, 87, 84 | 8.8 | yes |
| Also large appends sent in the background | 1.25, 1.31, 1.36 | 2.8, 2.4, 2.2 | 7.7, 8.3, 7.7 | 80, 91, 89 | 10.0 | yes |
| That with folds of one window* | | 2.4, 2.4, 2.3 | 5.3, 5.5, 5.3 | 93, 94, 91 | 8.7 | yes |
| That instead with value separation* | | | | 91, 92, 87 | 8.1 | no |
| That instead with the heap on huge pages | 1.16, 1.22, 1.16 | 2.1, 2.1, 2.1 | 7.2, 7.8, 7.6 | 80, 86, 89 | 10.6 | no |
| | | | | | | |
| All kept, and applies interleaved with appends (e82d5d4) | 1.67, 1.23, 1.17, 1.22 | 3.7, 2.3, 2.2, 2.0 | 9.4, 5.3, 5.1, 4.7 | 78, 99, 93, 92 | 10.0 | yes |
| Also syncs and replies overlap the memtable insertion | 1.46, 1.22, 1.29, 1.19 | 2.4, 2.3, 2.3, 2.2 | 5.6, 5.1, 5.2, 4.9 | 93, 99, 90, 95 | 10.3 | no |
| Also acknowledgements from a second goroutine | 1.32, 1.19, 1.24, 1.20 | 2.3, 2.1, 2.2, 2.2 | 5.3, 5.0, 5.1, 5.6 | 96, 98, 96, 90 | 10.3 | no |

The first run of a series is on a cold machine. The nodes' CPU time for the handoff fell from 60–70 s to 48–49 s, and the
largest node's peak from 575–611 to 462–466 MiB. The gains of direct I/O and of background sends are within the noise.

A longer handoff, with files of 24 MiB, gave 58, 58 and 63 MB/s at 6bb4801 and 66, 88 and 92 MB/s at d12d2b3. The host was
contended: the machine's CPUs waited for it 52, 102 and 3 s in the first runs, and 225, 29 and 8 s in the second. So the goal
of 92 MB/s is reached at best. The p99 at 128 KiB was 5.7 to 7.1 ms, and 5.3 to 5.7 ms in a repetition on the same cluster.
Small files gained nothing from any of this: a file costs the nodes about 3.5 ms of CPU time before and after.

- **The handoff was not limited by the disk.** With the new log a sync took 0.4 to 0.6 ms and a commit 8.5 ms: all files
  share a range, and each replica applied for milliseconds while appends waited. Applies of at most 256 KiB that yield to
  new input gave 98 against 90 MB/s, in one pair of runs on a shared machine.
- **Value separation** saves about a tenth of the disk writes beside comparable rows, and no clear time. It would need the scrub and the
  compaction of a full disk to cover blob files.
- **Huge pages** save about 0.1 ms. They need `madvise` on the Go runtime's own mappings, which undoes its return of memory.
- **A second goroutine for acknowledgements** made 10% more syncs for small files and no more files (3,510 to 3,640 per
  second against 3,600 to 3,720), because six logs share one disk.
- One frame for the messages of several ranges was not built. A sync releases about three acknowledgements, for up to five peers.

## Limits

An inline byte is written at least six times: in three logs and three payloads. Three flushes are added because each of 64
files keeps up to 1 MiB inline, which exceeds a memtable. The one goroutine that appends and applies for a range used
0.15 ms of CPU time per write of 16 KiB on a shared machine, so one directory is near its limit. Applying on a second goroutine is the next step.

The medians of one writer miss their goals of 0.9 and 1.45 ms, and the p99 at 128 KiB its goal of 4 ms. Their
[limits](small-write-latency.md#limits) of 0.80 and 1.57 ms are set by four messages and a sync, which this work does not change.

## Planted bugs

A node that finds its engine corrupt rebuilds itself, which hid every recovery bug that spared a majority. The simulation now
reports that as a violation.

| Bug | First seed before that check | With it |
|---|---|---|
| `log-directory-not-synced` | 5 | 1 |
| `flush-before-log-sync` | 373 | 5 |
| `log-released-before-flush` | 5 | 1 |
| `retained-entry-released` | 5 | 6 |

Replaying flushed batches was found at seed 94 in one build and not within 400 seeds in the next, so it is not planted.
`TestCrashKeepsDerivedBatchesOfConcurrentWriters` fails on it.
