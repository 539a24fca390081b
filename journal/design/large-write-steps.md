# Shortening a large write

All figures are from an idle 32-core virtual machine with one virtio disk, 6 nodes and 4 mounts, unless noted. Each comma
separates runs on fresh clusters. [large-write-limits.md](large-write-limits.md) has the earlier series.

## Result

Both commits ran alternately. `fio` ran just before each handoff by 8 workers of the later commit.

| | 2d8ef58 | ddf261c | Limit, and fraction |
|---|---|---|---|
| Handoff, 8 workers, GB/s | 0.328, 0.566, 0.433 | 0.474, 0.488, 0.506 | 0.63, 0.63, 0.67: 75 to 77% |
| ... CPU seconds per GB | 21.2, 19.1, 19.3 | 18.3, 17.5, 18.0 | |
| ... peak MiB of a node / a mount | 145 / 121 | 139 / 120 | |
| Handoff, 1 worker, GB/s | 0.215, 0.220, 0.221 | 0.243, 0.245, 0.238 | |
| ... CPU seconds per GB | 20.9, 18.3, 19.4 | 16.8, 16.2, 17.0 | |
| Sequential reads of 32 KiB, MB/s | 408, 401, 376 | 398, 413, 354 | See [fuse-transport.md](fuse-transport.md) |
| Go client, 2 GiB, write, GB/s | | 0.95, 0.92, 0.89 | 1.33: 67 to 71% |
| Go client, 2 GiB, read, GB/s | | 1.96, 1.99, 2.13 | 3.1, 4.4, 4.6: 45 to 64% |

The difference with 8 workers is within the noise. `nereid cp` of 1 GiB, with the start of its process, ran at 0.86, 0.79 GB/s into
the cluster and at 1.40, 1.37 out of it (35ffd95 with tracing hooks). That is about 62% and 67% of the limits, which are 1.33 and 2.05.

## The disk

`fio --direct=1 --bs=1M --numjobs=6 --ioengine=libaio --iodepth=16 --fdatasync=16`, on huge pages, wrote as much as the handoff
does, 14.5 GB. It ran at about 4.0 GB/s for the first 12 to 13 GB and then at 0.5, a mean of 2.5 to 2.7. The handoff slows down at
the same point in most runs. It reached 0.55 to 0.60 GB/s in those in which the disk did not.

Before that point the handoff writes 2.6 GB/s, and the disk has a request in flight for about 90% of the time. A block trace of
144 writes shows the probable cause: beside its 12 transfers, a write of 4 MiB causes 8.6 flushes, 7.1 log writes and 6.8 writes of
ext4's metadata, and this disk serves one request at a time. With 32 workers, more writes share each sync: 2,100 flushes instead
of 5,700, 2.8 to 3.3 GB/s on the disk, and a handoff of 0.69, 0.54 GB/s.

**Reuse and preallocation** were left as they are. Overwriting gained only 10% here (4.37 against 3.97 GB/s), and ran at 0.5 to 0.9 GB/s
once the disk had slowed down. Writing zeros ahead would double the bytes that lead to that state. Three handoffs in a row on one
cluster, each of which could reuse the previous one's extents, gave 0.45, 0.49, 0.24 and 0.47, 0.50, 0.28 GB/s.

## One write of 4 MiB

Median ms from the start of the call's first request, for one worker:

| Last piece pulled | First and last copy received | Written | Synced | Intents | Extent | Next call |
|---|---|---|---|---|---|---|
| 1.7 | 1.8, 5.1 | 6.2 | 7.0 | 8.2 | 9.6 | 11.3 |

A read of 4 MiB then takes 3.0 to 3.5 ms. A handoff of 0.34 GB/s would need writes of 8.1 ms.

## Changes and attempts

| Change, by itself | Without | With | Kept |
|---|---|---|---|
| Pull the pieces from the caller in parallel: 1 worker, GB/s | 0.222, 0.214 | 0.231, 0.241 | Yes |
| Resolve a file's commits once per second: 8 workers, CPU seconds | 87, 94 | 81, 85 | Yes |
| ... flushes | 5,392, 5,069 | 5,077, 4,793 | |
| Freeing an extent no longer recalls the file's lease: ms before a read's first byte | 0.4 | 0.03 | Yes |
| Send the third copy after the commit (52ea4ac): 1 worker, mean ms per write | 12.3, 11.7 | 11.3, 11.3 | No |
| ... 8 workers, GB/s | 0.502, 0.569 | 0.484, 0.444 | |
| Pieces of 512 KiB on 8 connections: mean ms per write | 12.3, 11.7 | 12.1, 11.4 | No |
| Reply to reads straight from the cache (6b001ea): ms per 4 MiB | 3.0 to 3.5 | 4.0 to 4.6 | No |
| CUBIC instead of the system's BBR: 1 worker, GB/s | 0.197 to 0.238 | 0.210 to 0.226 | No |
| 44 pieces in flight instead of 24: Go client, MB/s | 852, 891 | 868, 992 | No |

Saving the copy into the reply buffer was a wrong guess. The kernel's own copy goes page by page, and is probably fast only
from memory that the same core has just touched.

## Two syncs instead of three

To bound the gain, an unsafe build committed the extent without waiting for its intents. A write took 10.5, 10.0 ms instead of
12.3, 11.7, and one worker handed off 0.269, 0.273 GB/s instead of 0.232, 0.244. Its reads failed in other runs, as invariant 2 of
package content predicts. No safe design can gain more than these 15%, so none reaches 0.34 GB/s. These were considered, and none was built:

| Design | Cost |
|---|---|
| Commit the extent once the payloads are durable, and roll the intents forward | A payload without a log entry must survive restarts and replica moves. |
| Commit the intents before their payloads arrive | A replica holds entries without their payloads, which catch-up and snapshots rely on never happening. |
| Anchor the write at the data range, and prepare the inode during the transfer | It reuses the checked commit protocol, but the inode is locked while a client sends. A slow or dead writer stalls every `stat` of the file, and writers of one file serialize. |

## Separate machines

Six nodes of 2 cores and one worker's machine of 4 cores, joined by tunnels that use those cores. `iperf3` sent 378 MB/s from the
worker to three nodes, which limits a handoff to about 0.085 GB/s. Four workers reached 0.063 to 0.086 (four runs), and one worker 0.032 to 0.040.
Of one worker's 64 to 84 ms per write, the transfers take 52 to 68 and the extent's commit 7 to 15. Neither the late third copy, CUBIC nor the unsafe
commit moved these figures beyond their spread. There the worker's link binds, and [forwarding](payload-fan-out.md) deserves another measurement.

## Other inputs

| `nereid bench` | 2d8ef58 | ddf261c |
|---|---|---|
| `skewed-read`, reads/s | 11,400 | 32,900, 34,900 |
| `mixed-writes`, 4 KiB to 4 MiB, MB/s | 116 | 125, 122 |
| ... 129 KiB to 1 MiB | 78 | 85, 79 |
| ... 16 workers, `--shuffle` | 492 | 563, 578 |
| ... 16 workers, 4 to 64 KiB | 20 | 37, 37 |
| ... the same with `--presize` | 46 | 89, 91 |
| `tail`, MB/s of the writer | 25 | 28, 30 |
| Peak MiB of a node / a mount after all of them | 484 / 163 | 393 / 188 |

- Skewed reads had the worst gap, because only prefetched bytes were cached. Reads of up to 256 KiB now stay in the same 48 MiB.
- The kernel serializes the writes that extend a file, on each mount, hence the gain of `--presize`. A kernel inode per writer,
  as appenders have, would lift that, but has the side effects of a remote rename.
- A write of 129 KiB to 1 MiB still takes about 5 ms, of which most are its three syncs.
- The mount's highest peak, in one earlier series with larger files, was 229 MiB.
- Folding keeps up: while 64 workers handed off 91 MB/s in writes of 16 KiB, all metadata ranges together held at most 23 MiB (one run, sampled each second).
