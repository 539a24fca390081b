# Engine tuning

One Pebble instance per node takes every Raft log append. A small durable write waits for one sync of its write-ahead
log (WAL), and most values (log entries, inline extents) are deleted within seconds.

These figures predate [the engine's own log](write-ahead-log.md), which replaced Pebble's and `paddingFS`.

All figures are from `BenchmarkInlineWrites` in `internal/storage/engine`, on 32 virtual cores with one virtio disk (ext4 with
no journal), without cgo. The machine was shared with compilers and tests. Variants ran alternately, three times.

## Syncs that overwrite

A sync that extends a file also writes metadata. Pebble recycles WAL files to avoid that, and I assumed that this was
enough. It is not: memtables start at 256 KiB and double, and nothing is recycled across a restart, so a node appends
until it has filled several full-size logs. A lightly loaded node stays in that state for a long time.

`paddingFS` writes zeros ahead of the log's end. Median latency of one synced entry plus its apply, in µs:

| Entry | No padding | 256 KiB ahead (chosen) | 1 MiB ahead |
|---|---|---|---|
| 256 B | 313, 312, 232 | 209, 201, 190 | 197, 213, 196 |
| 4 KiB | 494, 481, 410 | 227, 276, 182 | 237, 211, 220 |
| 16 KiB | 565, 559, 496 | 264, 286, 267 | 248, 257, 203 |

The sync that carries the zeros is slower. At 4 KiB the p99 was 0.8-1.0 ms without padding, 0.9-1.1 ms with 256 KiB and
1.8 ms with 1 MiB.

Pebble also preallocates 1.1 memtables for each WAL, and its disk usage metric omits that. On a 600 MB filesystem the
payload store was full at 298 MB used. With that preallocation disabled it is full at 480 MB, and the 4 KiB median did not
get worse (159, 172, 158 µs against 194, 177, 156).

## Memtable size, compression and value separation

Saturating load: 32 incompressible values of 16 KiB per sync, each written twice (entry and row), 630 MB in all. Write
amplification counts the WAL and is relative to one copy. The resident size includes 64 MiB of test data.

| Variant | MB/s | Write amplification | CPU seconds | Resident MB |
|---|---|---|---|---|
| 4 MiB memtables (Pebble's default) | 61, 56, 60 | 10.1-10.6 | 30-33 | 210 |
| **32 MiB memtables** | 141, 128, 149 | 5.8-6.4 | 14-16 | 480 |
| 64 MiB memtables | 201, 161, 140 | 4.3-4.4 | 10-12 | 570 |
| 32 MiB, no compression | 141, 129, 117 | 6.0-6.2 | 15 | 470 |
| 32 MiB, value separation from 2 KiB | 137, 131, 148 | 5.8 | 8-9 | 490 |

- Memtables are an eighth of `CacheBytes`: 32 MiB by default. 64 MiB is better, but four of those would displace the whole
  block cache of a node that must fit in 1 GiB. Without cgo both are on the Go heap, which the collector's headroom doubles.
- The fastest compression costs nothing measurable on incompressible values, so it stays on for metadata.
- Value separation saves 40% of the CPU here, and no time or writes. It is off: it is an experimental option of this Pebble
  version, and it delays the return of space. The format version permits it. Try it first if compaction CPU limits a node.
- The saturating load stalled 10 times on the memtable limit, with a longest commit of 130-190 ms. One writer of 16 KiB
  values (33 MB/s, 410 MB) never stalled, with a longest commit of 18 ms. The L0 stall is effectively disabled.
