# Placing stripes by the waits for credits

## Problem

On 60 nodes of 2 cores, 180 writers of 4 MiB handed off 1.87 GB/s at e5d37d3, and MooseFS 1.56. The workers were 70% idle and the median node 37%.
A write took 275 ms, and the longest 5.5 s. The metrics showed two causes:

- **Queues at the slower nodes.** The mean wait for a credit was under 1.5 ms on 35 nodes, and 45 to 522 ms on eight. A chunk waits for the slowest of six.
  Writers avoided only saturated nodes, which takes a queue of 0.2 s for a second. In the sample, one node was saturated, and neither of those with 37 MiB waiting.
- **One leader for all extents.** All files were in one directory, whose leader served 35,451 commits in 63 ms each, against about 17 ms elsewhere.
  Large writes have no delegation, so the directory never counted as busy.

## Options

A queueing model had one FIFO server for each node, with the capacity that its measured bytes and idle time imply (18 to 170 MiB/s), and 480 ranges.
All nodes together saturate at 3.0 GB/s. These are single runs of that model, and no measurements:

| Policy | GB/s | 99th percentile of a write, s |
|---|---|---|
| No relocation | 0.51 | 11.1 |
| Saturation only, with commits of 85 ms, as measured | 2.07 | 0.70 |
| The same with commits of 25 ms, as in all further rows | 2.29 | 0.71 |
| Each node's average wait over all clients; best of 8 ranges | 2.33 to 2.41 | 0.50 to 0.62 |
| ... best of 32 | 2.13 to 2.34 | 0.50 to 0.61 |
| The client's own latencies; best of 8 | 2.46 to 2.53 | 0.46 to 0.60 |
| **The client's own waits; best of 4** | 2.54 to 2.64 | 0.42 to 0.49 |
| ... best of 32 | 2.42 to 2.50 | 0.43 to 0.49 |

I expected the nodes' averages to be best, since they have 30 times as many samples. They probably send all clients to the same ranges, as more candidates do.

The node reports the wait, so that neither a handshake nor a long round trip causes a relocation. A range costs the sum over its members. The rule
that a relocation must halve the cost stayed: a lower threshold at the start of a stripe gained nothing. In the model, a chunk begins a new extent
in 35% of cases instead of 30%.

Acknowledging without the slowest member is no option, because every majority must hold four fragments.

## Gains

The real code in virtual time, with 24 nodes whose inbound links are the limit, and 48 writers on 12 clients. There are two runs of each, in MiB/s.

| Links, MiB/s | Saturation only | With the waits |
|---|---|---|
| 4 to 24 | 157, 182 | 220, 199 |
| 17.5 each | 225, 222 | 251, 231 |

A third run of the old code with unequal links gave 203, so the ranges overlap. The longest write there did not improve: 4.4 to 6.7 s before, and 4.9 and 7.1 s after.
With 64 writers on 12 saturated links, no write failed, and the nodes received 1.50 bytes per byte.

A file that commits a staged write beyond its first chunk now counts toward the 16 streams of a busy directory. Only the model has measured that gain.
