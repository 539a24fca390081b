# Large buffers on huge pages

## Problem

The disk bounds the main job, and `fio` measured it at 2.7 GB/s. Its queue takes 254 segments per request, so a direct
transfer of 1 MiB from 4 KiB pages is two requests with 256 segments in all. The guess was that the cost is per segment.

## The disk

A stand-alone program, with six files and 24 transfers of 1 MiB in flight, on an idle 32-core virtual machine, in GB/s:

| Transfer | 4 KiB pages | Huge pages |
|---|---|---|
| Overwrite, then `fdatasync` | 2.81 | 5.14 |
| Read | 2.62 | 4.98 |
| Reads and overwrites together | 2.84 | 5.29 |
| Write to preallocated blocks, then `fdatasync`; two runs | 2.20, 1.55 | 3.58, 2.73 |

The disk serves one request at a time: reads and writes share its rate, one transfer in flight reaches 4.1 GB/s, and a
small sync waits for everything ahead of it (0.7 ms behind one transfer, 12 ms behind 24, 61 ms behind 96).

## Options

| Option | Result |
|---|---|
| `sync.Pool` of heap slices | Small pages. Each collection discards idle buffers. |
| Advice on heap slices | Not built: the runtime has usually touched that memory already, as small pages. |
| An unbounded mapping with a free list per size | The prototype. A buffer that is never released leaks, and one size can strand the memory of another. |
| **A static 128 MiB arena of 4 MiB slabs, and the pools beyond it** | Bounded, and a leak only falls back to the heap. |

Handoff with 8 workers, in GB/s, on 6 nodes and 4 mounts. Each row is a pair of adjacent runs on fresh clusters:

| | Pools | Huge pages | Node peak RSS, MiB |
|---|---|---|---|
| Prototype | 0.328 | 0.403 | 233 to 161 |
| Prototype | 0.400 | 0.515 | 187 to 128 |
| Arena | 0.435 | 0.448 | 156 to 127 |

The prototype on small pages gave 0.363 between the first two rows, so reuse alone explains little. The gain is far below the
disk's, probably because these runs are long enough for the host to slow the disk down ([large-write-limits.md](large-write-limits.md)).
One worker gains little (0.222 to 0.236), and its mount's peak RSS falls from 138 to 92 MiB.

A huge page for each FUSE worker's buffer changed nothing (0.226 against 0.236), and was dropped.

## Cost

The arena is never returned, so a process keeps its peak of at most 128 MiB. `--memory-target` counts it.
