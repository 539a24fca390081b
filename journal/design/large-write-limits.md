# The limits of large writes and sequential reads

All figures are from an idle 32-core virtual machine with one virtio disk, 6 nodes and 4 mounts, unless noted. A figure
without a range is one run. The host's state moves the disk's rate by a factor of five, which no alternation removed.

## The disk

A handed-off byte is written 3 x 576/511 = 3.38 times and read once, and reads share the disk with writes. The measured write
amplification is 3.45 to 3.6.

| State of the disk | Write, GB/s | Read, GB/s | Limit of the handoff, GB/s |
|---|---|---|---|
| Overwriting, huge pages | 4.9 to 5.1 | 5.0 | 1.14 |
| New blocks with syncs, huge pages, the first 13 GB | 2.7 to 3.8 | 5.0 | 0.69 to 0.92 |
| New blocks with syncs, small pages | 1.6 to 2.2 | 2.6 | 0.40 to 0.52 |
| New blocks with syncs, huge pages, mean over 39 GB | 1.55 | 5.0 | 0.42 |
| The same, in the stretches in which it slows down | 0.54 to 0.67 | 5.0 | 0.15 to 0.19 |

The slow stretches begin after about 13 GB, with the stand-alone program too. The probable cause is writeback on the host.

The handoff with 8 workers writes 15 GB of new blocks, and the disk has a request in flight for 94% of its duration.
It reached 0.45 to 0.57 GB/s, best when it ran first on a fresh machine.

## Steady state

Eight workers that hand off and delete 256 MiB files for 74 s reach 0.29 GB/s, with peaks of 275 MiB in a node and 139 MiB in
a mount. The disk's write rate falls from 2.4 GB/s to between 0.5 and 2.1 after the first 13 GB.

In a first run the fall coincided with discards of up to 1.7 GB/s, from segments that were released 10 s after they became
free. That suggested keeping free extents for 60 s while a node writes more than 25 MB/s. It removed every discard, and
gained nothing: 0.289 against 0.288 GB/s, with the same slow stretches. The change was dropped.

## One write of 4 MiB

Median times from the first FUSE request of the call, for one worker:

| Step, for the 4 pieces and their 12 copies | First, ms | Last, ms |
|---|---|---|
| Pulled from the caller and checksummed | 0.4 | 2.4 |
| Received over TLS | 1.8 | 5.3 |
| Written | 2.9 | 6.7 |
| Synced | 4.4 | 7.6 |
| Intent committed | 8.1 | 8.9 |
| Extent committed | | 10.3 |
| The kernel has copied the other requests, and the first of the next call | | 12.0 |

A handoff of 0.34 GB/s allows 7.9 ms per write, given reads at 1.2 GB/s. No step dominates: the disk needs 3.3 ms for the
12 MiB, the kernel's copies 1.7 ms, and the three syncs in series 3.6 ms. Closing the gap needs a protocol in which the
extent commits in parallel with its intents, which was not attempted. Acknowledging the first requests of a call early would
hide the kernel's copies, but a failed commit would then be reported as a short write.

## Sizes

| Piece | 1 worker, median ms per write | 8 workers, GB/s | CPU seconds per GB, nodes + mounts |
|---|---|---|---|
| 256 KiB | | 0.413 | 18.4 + 10.5 |
| 512 KiB | | 0.388 | 13.6 + 9.0 |
| **1 MiB** | 12.0 | 0.403, 0.532, 0.448 | 11.7 + 8.7 |
| 4 MiB | 15.7 | 0.423, 0.552, 0.378 | 9.1 + 6.9 |

Whole 4 MiB payloads save a fifth of the CPU time, but pulling, sending and writing no longer overlap.

| Stripe | 1 worker, GB/s | 32 KiB reads, MB/s | 8 workers, GB/s |
|---|---|---|---|
| 4 MiB | 0.242, 0.251 | 395 | 0.414, 0.481 |
| **16 MiB** | 0.231, 0.246 | 384 | 0.403, 0.572 |
| 64 MiB | 0.235, 0.236 | 392 | 0.404, 0.454 |

With one disk below all nodes, the stripe size is within the noise. It stays at 16 MiB, by reasoning: a smaller stripe costs
more maintenance requests, and a larger one puts a whole readahead window on three nodes. Separate disks were not measured.

## CPU

A handed-off GB costs about 20 CPU seconds. In a profile on a busy machine, TLS and TCP take 46% (4.4 hops per byte), the Go
scheduler and its monitor thread 21%, checksums 6%, Pebble 6%, and the kernel's FUSE copies 3%. Page faults, 1%, and the collector no longer matter.

## Copies

`nereid cp` of 2 GiB into the cluster ran at 0.51, 0.79 and 0.86 GB/s, which is up to 2.6 GB/s on the disk. The slow run
followed 150 GB of other writes.

## Reads

- **Readahead.** `nereid cp` of 2 GiB to `/dev/null` ran at 1.75 GB/s with 16 MiB and 2.33 GB/s with 40 MiB, and to a file at
  1.06 and 1.29 GB/s. It is now 32 MiB, which leaves a third of the cache to a second reader.
- **A cache of recently staged payloads** was not built. The reads are a fifth of the disk's time, and the 4 GiB of a handoff
  exceed what the nodes can spare. The page cache would hold them, but buffered writes ran at 1.47 GB/s against 3.6.
- **4 MiB calls** through a mount reach 1.2 GB/s. The kernel sends their requests one at a time, and copies each reply page by page.
- **32 KiB calls** each cost a FUSE round trip. Of 113 µs on a busy machine, the handler took 17 and the kernel's copy 5, and
  most of the rest was two wake-ups of idle cores. Keeping both threads on one core avoids those:

  | Variant, `dd` on a shared machine | MB/s |
  |---|---|
  | Unchanged | 255 to 307 |
  | The worker follows the caller's core | 262, 408 |
  | The worker has `SCHED_IDLE` while it replies | 285 to 294 |
  | Both | 712 to 1,000 |
  | The caller pins itself with `taskset` | 788 |

  None was adopted. An idle-class thread can starve while it holds the runtime's locks, and leaving that class needs a privilege.

## Later work

The handoff was four times slower on a used cluster, because of [stale lists of followers](stale-followers.md).
[large-write-steps.md](large-write-steps.md) continues this entry.
