# The payload store

Every byte of a large write is stored three times, so the disk bounds the main job. The store must write each byte once,
at the disk's speed, and its memory and restart time must not grow with the 75 million payloads of a production node.

Measured on 32 virtual cores with one virtio disk (ext4 with no journal). The machine was shared: the disk's speed drifted
between 1.6 and 2.9 GB/s, so compare figures within a column. Variants ran alternately, three times.

## Writing

Six simulated nodes with eight writers each, 1 MiB direct writes, in a stand-alone program. Each cell is GB/s to new
blocks / GB/s overwriting them.

| Allocation | Sync | Segment | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|---|
| extending | shared fdatasync | 256 MiB | 1.36 / 1.62 | 1.50 / 1.71 | 2.06 / 2.80 |
| sparse | shared fdatasync | 256 MiB | 1.43 / 1.67 | 1.48 / 1.79 | 1.98 / 2.76 |
| **fallocate** | **shared fdatasync** | **256 MiB** | 1.62 / 1.83 | 1.52 / 1.79 | 2.36 / 2.90 |
| fallocate | fdatasync per write | 256 MiB | 1.49 / 1.83 | 1.42 / 1.66 | 2.24 / 2.51 |
| fallocate | O_DSYNC | 256 MiB | 1.53 / 1.81 | 1.44 / 1.74 | 1.75 / 2.10 |
| fallocate | none (the limit) | 256 MiB | 1.47 / 1.66 | 1.64 / 1.80 | 2.06 / 2.41 |
| fallocate | shared fdatasync | 64 MiB | 1.53 / 1.85 | 1.63 / 2.07 | 2.55 / 2.88 |
| fallocate | shared fdatasync | 4 x 64 MiB, striped | 1.52 / 1.69 | 1.65 / 1.85 | 1.89 / 2.65 |
| fallocate | shared fdatasync | 1 GiB | 1.56 / 1.71 | 1.73 / 1.98 | 1.78 / 2.07 |

With six files in use the disk hides the options: shared syncs are as fast as no syncs. Overwriting gains 10-40%, and
halves the latency of one 128 KiB write (0.44-0.49 ms to 0.21-0.24 ms). So freed extents are reused first.

One node shows the differences. `BenchmarkStage` with 32 writers and new blocks, in MB/s, each change by itself:

| Variant | 1 MiB | 128 KiB |
|---|---|---|
| **Chosen** | 1713, 1920, 1727 | 892, 1022, 997 |
| No fallocate | 1127, 1315, 1222 | 443, 297, 456 |
| One fdatasync per write | 1209, 1482, 1501 | 287, 275, 293 |
| 64 MiB segments | 1393, 1660, 1364 | 922, 947, 940 |

One active segment is enough. Serialized syncs have a second advantage: Linux reports a writeback error once per open
file, so one of two concurrent syncs could succeed falsely.

## Allocation

Considered, and not built:

- An append-only log with compaction rewrites live bytes, and relocation races with deletion.
- One file per payload needs a directory sync per write, never overwrites, and takes 75 million inodes.
- A bitmap or a free list of the whole disk takes 2.3 GB for 75 TB, or grows with fragmentation.
- Payloads in several extents defeat fragmentation, but turn one write into many.

Hole punching makes file offsets free, so a payload can always be contiguous: when no free extent fits, the store creates
a segment, and the unusable extents return to the filesystem after 10 s. The engine has one record per extent and one
additive counter per segment. Only the active segment has a free list, derived from its records.

With 280,000 empty segment files and full counters (75 TB), `Open` took 0.5-0.7 s and 39-45 MiB. Selecting a segment by a
scan of all summaries took 69 ms under the allocator's lock. It now samples 1,024 of them, in 0.2 ms.

## References

The first plan wrote the location record in the caller's batch. Batches commit in any order, or never, so the allocator
could not know which extents were recorded. The store now commits the location itself, without a sync; the one
write-ahead log makes it durable no later than any holder.

A reference count would need a read and a lock across batches, and is not idempotent. Holders are keys instead, and each
removal writes a candidate record under a new sequence number. With one candidate key per payload, the collector could
delete a candidate that a concurrent removal had just rewritten, and leak the payload.

## Checks

Each of these mechanisms was removed in turn, and a test failed: the segment sync, the directory sync, the sync before
reuse, the collector's second check for holders, and the reservation of extents being written. Removing the reservation
of extents being deleted passed the model test, so `TestExtentStaysReservedDuringSyncOfRemoval` was added.
