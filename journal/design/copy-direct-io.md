# Direct I/O for the local side of `nereid cp`

## Problem

A copy out of the cluster must be durable before it is renamed into place, and should run near the speed of the disk.

## Options

Three alternating runs of `dd bs=4M count=256 conv=fsync` on ext4, on a shared machine:

| Writes | GB/s |
|---|---|
| Buffered, then one fsync | 0.20, 0.31, 0.34 |
| `O_DIRECT`, then one fsync | 1.6, 1.4, 1.4 |

Buffered writes run at the rate at which this machine hands out fresh memory for the page cache. Early writeback with `sync_file_range` was not tried, because it allocates the same pages.

## Decision

Whole, aligned 4 MiB buffers are written with `O_DIRECT`, which is switched with `F_SETFL`. The tail, and everything on a filesystem that refuses the flag, is buffered. The cost is that the copy is not in the page cache afterwards.

With 6 nodes on the same machine, at a load average of about 50 on 32 cores, a 1 GiB file took:

| Copy | Seconds, three runs | Client CPU seconds | Client peak RSS |
|---|---|---|---|
| In | 3.7, 3.9, 3.2 | 4.9–5.5 | 82–91 MiB |
| Out, to a file | 1.8, 2.1, 2.0 | 1.8–2.1 | 88–92 MiB |
| Out, to /dev/null | 0.9, 1.1, 1.0 | 1.7–1.9 | 88–91 MiB |

The copy out has one write in flight while the snapshot prefetches. A second write in flight is the next thing to try on an idle machine.
