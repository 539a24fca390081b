# The write path of multi-Raft

## Problem

A small durable write cannot beat one network round trip plus one sync. Every range of a node must share the sync, and the log, the state, splits and snapshots must stay consistent after a crash.

## Design

[write-ahead-log.md](write-ahead-log.md) has since replaced Pebble's log, and kept this order of writes.

A worker commits a replica's log batch with Pebble's `ApplyNoSyncWait` and continues. Pebble groups the syncs, and one goroutine releases the responses. A separate goroutine that builds one batch for all ranges was rejected on paper: it adds a handoff, and applies, truncations and splits would have to be ordered against appends that it has not yet written. Here the order of a replica's rounds is the order of the write-ahead log.

Payloads are awaited in front of Raft, not between Raft and the disk. Raft then never holds an entry that cannot be stored, and an append whose payload is nowhere is dropped like a lost message.

## Measured

`BenchmarkPropose`: three nodes in one process, loopback TLS, one real disk. The machine was shared, with load averages of 26 to 52 on 32 cores, so times vary by tens of percent between runs. CPU time is for all three nodes.

| Load | Result |
|---|---|
| Three engines sync at once, no replication | 0.30 to 0.35 ms per sync |
| One proposer, 100 bytes | p50 0.52 to 0.77 ms |
| One proposer, 16 KiB | p50 0.97 ms (one run) |
| 256 proposers on one range | 44,000 and 64,000 writes/s; 120 and 70 µs of CPU each |
| 256 proposers on 96 ranges | 16,000 to 45,000 writes/s; about 300 µs of CPU each |
| 1,024 proposers of 16 KiB on 96 ranges | 11,000 writes/s (one run) |

The limit for one proposer is about 0.4 ms, a sync and a round trip. These figures need repeating on a quiet machine.

## Changes, each alone

| Change | Result | Kept |
|---|---|---|
| No acknowledgement of an append that only advances the commit index (6 messages per write, not 8) | One proposer: CPU per write fell from 1153, 1347, 1164, 1688 µs to 1124, 1026, 1083, 1573 µs in alternating runs. No visible change of latency. | yes |
| The leader applies before it sends the new commit index | p50 of 608, 519, 585, 765 µs against 630, 521, 556, 773 µs. | no |
| The write counter in each replica's hard state, not under one key | One key needed a mutex around every log commit, which was 86% of all lock waiting with 96 ranges: 2.3 ms per write in all, against 0.5 ms afterwards. Throughput showed only noise: 17,400, 20,100, 30,500 writes/s before and 16,200, 27,900, 23,200 after. | yes |

## Delaying the commit index

A leader now drops an append that only announces a commit, and the next append or its tick carries the index (4 messages per write, not 6). Entries with payloads or descriptors are announced at once, because followers serve reads of payloads and take part in splits. Through the mount on an idle machine, in adjacent runs:

| | Announced at once | Delayed |
|---|---|---|
| 4 KiB write, p50 in ms | 1.48 | 1.30, 1.23 |
| 128 KiB write, p50 in ms | 3.37 | 3.05, 2.88 |
| 64 appenders, per second | 17,900 | 19,500, 19,900 |

## What remains

With one proposer, system calls are 37% of the CPU time and the Go scheduler 18%: a send costs about 25 µs on this machine. With 96 ranges, inserts into the memtable (12%) and sends (11%) lead. Not tried: one frame for the messages of several ranges. [small-write-latency.md](small-write-latency.md) follows one write step by step.
