# Engine lookups during apply

## Problem

A range applies its commands one at a time, on the worker that also appends and sends. One append took about 38 µs there. It read its header five times through the indexed batch, and looked for its own outcome, which is absent and so visits every level of the engine (13 µs).

## Options

- **A cache of decoded values** (`mvcc.Cache`): 32 direct-mapped slots per range, written through, kept across batches. It holds only values without data, so it pins no log entry. Chosen. It has since [grown, and serves reads](one-directory.md).
- **A write-back cache**, which writes a hot key once per batch. It needs a hook at the end of a batch and a flush before every scan, to save two of an append's six memtable inserts, about 2 µs of 32. Not built: [sharing commits](append-batching.md) removes those commands instead.
- **The highest sequence number of each sender**, to prove an outcome absent. Concurrent requests of one mount apply in any order, so with 64 appenders the lookup was still 23% of apply. A 64-bit window below that number fixed it. Chosen. The range's `GarbageTimestamp` already bounds the IDs that were stored before a restart, a snapshot or a split, so loading scans nothing.
- **Decoding commands without copying their bytes** needs vtprotobuf's unsafe decoder, which is 11,700 more generated lines, to save one copy per replica. It was built and dropped for its size before it was timed alone.

## Measured

Six nodes and four mounts on one otherwise idle 32-core machine; adjacent runs on fresh clusters, one each.

| | Without cache and filter | With both |
|---|---|---|
| 64 appenders, per second | 14,700 | 19,500, 19,900 |
| 4 KiB write, p50 in ms | 1.53 | 1.30, 1.23 |

Half of what remains in the worker's profile is the first touch of fresh heap ([small-write-latency.md](small-write-latency.md)).
