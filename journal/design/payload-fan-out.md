# Who sends a payload to the followers

## Problem

A writer that sends to all three replicas encrypts each byte three times, and uses three times its link. Eight workers on
four 4-core machines handed off only 0.2 GB/s, and the guess was that sending bounded them.

## Options

With **fan-out**, the writer sends to every replica. With **forwarding** (commit cf18ff5, removed by the next one), it sends
to the leader, which sends to the followers while it writes its own copy.

| Handoff with 4 MiB writes | Fan-out | Forwarding |
|---|---|---|
| 6 nodes and 4 workers' machines, 4 cores each, 3 ms round trip, 8 workers, GB/s | 0.207, 0.229, 0.272 | 0.207, 0.208, 0.235 |
| ... CPU seconds of a worker's machine | 20 to 26 | 12 to 16 |
| One machine, 8 workers, GB/s | 0.532, 0.448 | 0.454, 0.413 |
| ... CPU seconds per GB, nodes + mounts | 11.7 + 8.7 | 14.0 + 4.7 |
| One machine, 1 worker, GB/s | 0.236 | 0.187 |
| ... median time of one write, ms | 12.0 | 13.2 |

The runs on separate machines alternated. Those on one machine were interleaved with other variants, and the difference with
8 workers is within their noise.

## Decision

Fan-out. The guess was wrong: the workers' machines were 30% busy, and each worker waited about 110 ms for a write, which an
extra hop only lengthens. Forwarding moves 40% of the writer's CPU time to the nodes, and adds half to their network traffic.
It would also need a node-wide bound on the payloads in transit, which that commit lacks.

Forwarding should win where a worker's link is the limit, that is, below three times the rate at which it writes. No such
network was measured.
