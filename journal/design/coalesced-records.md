# Records that share a call

## Problem

On 60 nodes of two cores and 30 workers, 480 streams of 16 KiB handed off 0.456 GB/s at e5d37d3, against a target of 0.54. The median node was 19% idle, and half of its CPU time was in the network's tunnel.

| Write size | GB/s | Busy cores of the nodes | Network bytes per byte at the nodes | Cores per GB/s of those |
|---|---|---|---|---|
| 4 MiB | 1.87 | 76 | 2.5 | 16 |
| 128 KiB | 1.06 | 98 | 4.7, with 2.18 copies of a record | 20 |
| 16 KiB | 0.456 | 97 | 4.8, with 2.27 copies | 44 |

At the cost per byte of the first row, the bytes explain 82% of the second and 36% of the third. The rest is per record, so one call costs as much as about 28 KiB of data. Each record was its own call: a mount's 16 logs rarely shared a node, and 32 calls could be in flight to each.

## Design

`logclient/coalesce.go` and `sharing.go` have the rules.

- The writers that a reply has woken share their next call. [One call in flight](stream-cost.md#what-did-not-help) had lost 30%, because a record then waits for a sync. Now it waits only for programs that are already running, and at most a quarter of the node's latency.
- Only a writer whose last record followed its quorum within that time waits, or is waited for. One stream, and a program that writes occasionally, are never delayed.
- Above 12 nodes, four consecutive logs of short records get the same nodes and the same spare. Longer records gain little, and would concentrate their bytes.
- A short record counts as 32 KiB toward a busy client. Seven concurrent streams of any size therefore send two copies. It took 13 of 16 KiB, and 47 of 4 KiB.

## Measured

64 streams of 16 KiB on four mounts, on a shared 32-core machine with a load of 30 to 45. A prototype switched between the variants of one series every 60 ms, under one continuous load. CPU time is that of six nodes and the mounts.

| Series | Variant | Calls per write | CPU µs per write | Writes/s |
|---|---|---|---|---|
| 1 | Before | 1.84 | 713 | 12,725 |
| 1 | A wait of up to 0.4 ms | 1.02 | 670 | 12,773 |
| 1 | A wait of up to 1 ms | 0.68 | 624 | 13,071 |
| 2 | Four logs per group | 1.77 | 757 | 8,519 |
| 2 | And the wait | 0.44 | 632 | 9,057 |
| 3 | Sixteen logs per group | 1.74 | 649 | 12,622 |
| 3 | And the wait | 0.30 | 538 | 12,863 |

The rates of different series are not comparable. In a control run of equal variants, the rates differed by up to 8%, so only the calls and the CPU time are a clear gain here.

The final code and its parent, alternately on two clusters of 18 nodes:

| | Nodes' CPU µs per write | Writes/s | p99, ms |
|---|---|---|---|
| Before | 679, 631, 633, 663 | 9,447, 10,508, 11,304, 11,148 | 18.8, 15.3, 19.1, 19.0 |
| After | 565, 534, 513, 593 | 10,223, 11,222, 12,137, 10,571 | 21.6, 19.5, 18.4, 17.6 |

The new threshold for a spare was not measured alone.

## Fewer bytes

Streams of 128 KiB are limited by the bytes that the nodes send and receive. These are calculated, per byte handed off, and none was built then. [A later entry](checkpoint-assembly.md) has the attempts.

| Design | Bytes | Verdict |
|---|---|---|
| Today: two records, 4+2 fragments and the read | 4.5 | |
| The log's nodes produce the chunks | 5 to 6 | A fragment then leaves one node and enters another. It helps only where a worker's link is the limit, and the workers were 58% idle. |
| The log's nodes keep the records as three copies | 4, and 2.5 to 3 more when they are coded | It only postpones work. |
| A record as two halves and their parity | 4 | It waits for the slowest of three nodes, and makes three calls. |
| A record as 4+2 fragments, which the nodes join into chunks | 2.5 | The floor, and the only one that would pass MooseFS's 1.72 GB/s. It needs six calls per write, a new fence and a new format of fragments. |
