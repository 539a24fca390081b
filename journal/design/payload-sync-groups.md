# One sync for the pieces of a write

## Problem

A trace of sequential 4 MiB writes showed the four pieces finishing their direct writes on a replica within 0.3 ms, and
becoming durable up to 3.6 ms apart. The first to finish started a sync alone, and the others waited for a second one. Their
log entries then took separate Raft rounds, each with its own sync.

## Change

Writes that are in progress together form a group, which closes when the first finishes. The last one syncs. A write thus
waits only for transfers that were issued before its own ended, and no timer is involved.

| On an idle machine | Sync at once | Groups |
|---|---|---|
| 1 worker: last piece acknowledged, median ms | 9.5 | 8.9 |
| 1 worker: handoff, GB/s | 0.224 | 0.236 |
| 8 workers: disk flushes | 6,286 and 6,476 | 5,591 and 5,292 |
| 8 workers: handoff, GB/s | 0.436, 0.372 | 0.532, 0.448 |

The flush counts repeat well. The throughput with 8 workers varies by this much between runs of one binary. On a busy
machine, where a sync is slower, the median write fell from 22.2 to 19.4 ms.

The cost is that a small payload may wait for a concurrent large one: 0.25 ms per MiB on this disk, whose flush waits for it anyway.
