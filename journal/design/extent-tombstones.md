# Tombstones inside an extent

## The problem

An extent's key holds its end offset, so a read seeks to the first key after its offset. When many extents become
one, their tombstones lie between that seek and the surviving key, and Pebble steps over each until a compaction
drops it. Every read call pays for the rest of the extent, so reading a new file is quadratic in its size.

Two things merge extents: a fold replaces inline extents, and a sequential write joins its predecessor. The
problem showed in `BenchmarkSequentialRead` once it read files written in small calls, and not only in one.

## Options

- **Key by start offset.** A backward seek meets the same tombstones. Not built.
- **Range deletions.** Pebble skips the covered keys only in older levels, and each such deletion makes the
  memtable rebuild its fragments. Not built.
- **Separate keys for inline and source extents.** A read scans the source keys, and the inline keys only in the
  gaps, so it never enters the tombstones of a fold. It costs one more iterator per gap.
- **A new source after 64 writes.** A read then meets at most 63 tombstones of joins. It costs one extent per 64
  writes or folds.

## Measurements

MB/s for 32 KiB reads of a 256 MiB file, without read leases. Three nodes in one process, on a shared and heavily
loaded machine, in alternating runs.

| Engine cache | File written in | Neither | Separate keys | Both |
|---|---|---|---|---|
| default | 16 KiB writes, folded | 94, 47 | 334, 281 | 293, 351 |
| default | 256 KiB writes | 153, 108 | 86, 88 | 351, 256 |
| minimal | 16 KiB writes, folded | 6.7, 6.1, 5.9 | 209, 353, 356 | 479, 356, 441 |

Each change fixes one of the two causes, so both are in. Separate keys alone were slower for the 256 KiB writes
in both runs; the cause was not examined. In one handoff through mounts, with four 128 MiB files and 16 KiB
writes, separate keys shortened the time after the last rename only from 0.70 s to 0.59 s.

A truncation still steps over one tombstone per staged write until they are compacted.

## Truncations within one transaction

Each truncation of a transaction was a clip, which stepped over the tombstones of all earlier ones. The client now
clips once, at the lowest size, and releases the bytes that a later truncation removes without inserting them.

User CPU time of the commit, for three replicas in one process, with alternating truncations to 0 and writes of one
byte. One run each, on a loaded machine.

| Calls | Before | After |
|---|---|---|
| 800 | 33 ms | 13 ms |
| 8,000 | 1,055 ms | 68 ms |

One clip still takes time in proportion to the extents that it removes, within one apply. Clipping in several entries
would expose intermediate sizes. A bound needs a stored truncation that every reader of the map honors until a
background step has removed the extents. That is not built.
