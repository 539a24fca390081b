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

## Decision

200, unless `GOGC` is set. It removes two thirds or more of a node's cycles for 120 MiB. 400 saves few more, and its cost grows with the live heap.

These runs were too short for a mount to reach its steady state, which is higher. No soft memory limit is set: near such a limit the collector takes up to half of the CPU, which is worse for heartbeats than a larger heap.
