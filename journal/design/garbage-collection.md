# The garbage collector's target in nodes and mounts

## Problem

Payloads travel in pooled buffers, so the live heap is small and the default `GOGC=100` starts a cycle after little garbage. Each cycle also evicts idle buffers from their `sync.Pool`, and first use of fresh memory ran at only 0.3 GB/s on the test machine. A higher target costs memory: a node has to fit in 1 GiB and a mount in 256 MiB.

## Options

Three nodes and two mounts ran two handoffs with 8 workers: 64 MiB files in 4 MiB writes, then 8 MiB files in 16 KiB writes. The table gives the range of three alternating runs, for one node and one mount. The machine was shared and saturated, so throughput was not compared.

| GOGC | Node cycles | Node peak RSS | Mount cycles | Mount peak RSS |
|---|---|---|---|---|
| 100 | 49–50 | 162–167 MiB | 8–10 | 158–177 MiB |
| 200 | 8–18 | 280–297 MiB | 4 | 151–179 MiB |
| 400 | 3–6 | 390–462 MiB | 2 | 178–184 MiB |

The first choice was 200 with no limit. Those runs were too short for a mount to reach its steady state. A longer load (16 workers with 32 MiB files, then 9,600 files of 32 KiB; one run each) left a mount with about 120 MB live, and showed the mistake:

| Setting | Node cycles | Node peak RSS | Mount cycles | Mount peak RSS |
|---|---|---|---|---|
| GOGC=100 | 674 | 240 MiB | 18 | 261 MiB |
| GOGC=200 | 300 | 349 MiB | 8 | 373 MiB |
| GOGC=200 with a target of 896 and 224 MiB | 283 | 495 MiB | 19 | 215 MiB |

The node stayed far below its target in all three, so its peak depends on the live heap at one cycle and is noisy.

## Decision

`GOGC=200` with a soft memory limit, `--memory-target`. A fixed limit is dangerous: once the live heap approaches it, the collector takes up to half of the CPU, which would delay heartbeats. After each cycle the limit is therefore set to the target or 1.5 times the live memory, whichever is more. A process that outgrows its target runs as with `GOGC=50`.

## 256 streams in one mount

`TestManyStreamsFitInTheMemoryOfOneMount` peaked at 233 to 258 MiB on 32 processors, against its limit of 256. Near the peak, the mount held 30 MiB of program text, 52 MiB of arena, and a runtime of up to 178 MiB. That is 1.5 times the memory that counted as live: 64 MiB of records, 12 of stacks, 12 or more of pooled buffers, and whatever was allocated during the cycle.

Each row adds one change to the row above. It is one run of that workload on a saturated machine, with a profiler attached, so differences under 10 MiB are within the noise.

| Change | Reason | Peak, MiB |
|---|---|---|
| None | | 257 |
| Checkpoints keep 4 MiB for a late replica, not 32 | The arena kept that peak for 10 to 20 s, while the heap grew | 246 |
| 48 MiB of records, and a target of 144 MiB instead of 176 | | 228 |
| Socket buffers start at 32 KiB, and all processors share the large ones | `sync.Pool` strands two for each processor. They occupied 20 MiB, and were a quarter of all allocated bytes. | 218 |
| The arena also holds buffers of 256 KiB | Checkpoints shrink as streams are added, and then occupied the heap beside the arena | 199 |
| The live memory is the minimum of three cycles | One slow cycle raised the limit. The test itself gave 198, 203 and 218 without this. | 190 |

The test then gave 194 to 200 MiB in five runs. With one node stopped for two thirds of the time the peak was 203 MiB, and with all three 196.

The cost in this workload is 10.5 cycles for 1,000 records instead of 6.6, and 6.0 records in a checkpoint instead of 6.7. Throughput was not compared. Recycling the records would remove most cycles. It was not tried, because readers and calls to a slow log node keep a record after its checkpoint, so each would need a reference.
