# The handoff on separate machines

## The question

On one machine, one disk and a round trip of 0.08 ms bound every handoff case, so the scorecard cannot say what limits 60 nodes with their own disks and a round trip of 2 ms. With 180 writers of 4 MiB and 480 of 128 and 16 KiB, is it the workers' processors, the nodes', the disks or the round trips? And where does version 4 stand against c351041, MooseFS and the limit?

The targets are defined on 60 storage machines of 2 cores and 30 workers of 4.

## The second question

The first run showed that the slowest machines set the rate. Placement by credit waits and the relief of saturated processors were then built against models, because one machine has equal processors. Do they raise the rate and shorten the longest call there, also while one node is killed and another paused?

One machine's memory and 32 cores cannot serve 2,000 real mounts under load. On the same rig, do 2,010 start together and read one file with no error and no expired session, and what limits their metadata calls first?

## The answers

Each figure is one run of `bench handoff --warm-up 20s --duration 60s` in one directory, with default settings. The two series had different machines, so the difference between them is not that of the commits alone; MooseFS's rate was about equal on both. c351041 was not run. The tunnels between the machines take about half of a node's CPU time, and single machines had up to 68% of steal time. The series cost 40 and 71 core-hours.

| Load | Limit | e5d37d3 | MooseFS | bcf9fd4 | MooseFS |
|---|---|---|---|---|---|
| 180 × 4 MiB, files of 128 MiB: GB/s; longest call, s | 4.35 | 1.87; 5.5 | 1.56; 35 | 2.66; 3.4 | 1.59; 21 |
| The same, with a node killed for 40 s and another paused for 8 s | | | | 2.17; 3.9 | |
| 480 × 128 KiB, files of 24 MiB | 2.65 | 1.06; 6.3 | 1.72; 16 (30 s) | 1.13; 5.1 | |
| 480 × 16 KiB, files of 8 MiB | 0.89 | 0.456; 3.1 | | 0.509; 3.7 | |

No handoff had an error. The limit is from the first series: `write-floor` reached 9.33, 4.21 and 1.11 GB/s, and `iperf3` 9.12. After the first series `status` showed no degraded chunk and 5.4 GiB in use. Background work was not sampled during the second.

- **4 MiB.** At first the workers were 70% idle and the median node 37%, but the slowest node only 8%. With [placement by credit waits](credit-wait-placement.md), the median node is 19% idle, so the nodes' processors are now the limit.
- **Small writes.** The median node is 18 to 27% idle and the workers 56 to 60%. Network bytes and packets on the nodes are the limit, not the disks.
- **The longest calls.** In the first series, 163 of 205 slow requests were on one saturated node. Moving leadership off such nodes did not bring any load under 2 s.

### 2,010 mounts

With 67 mounts on each worker, at bcf9fd4:

| Load | Result |
|---|---|
| 1,980 mounts start together | All within 18 s. Each worker still had over 14 GiB of its 16 available. |
| `bench reference-read --file-size 32MiB` | **1,317 reads gave `EIO`.** The others moved 0.30 GB/s for 77 s. |
| `bench metadata --files 600000 --workers 134` | **3,000 calls/s**, with a p99 of 6.3 s and no error. The workers were saturated, the median node was 57% idle, and the busiest 2%. |

## The third question

Lease proxies were built against counts on one machine, which cannot load 2,000 mounts. With 80 million files on the same 90 machines, do they end the collapse, and what is the next limit? Do 2,010 mounts read one file without an error, and survive 30 minutes of `bench mixed` with failing nodes and a failed domain?

The handoff has only single runs, and none of c351041. What are its ratios when the three systems alternate three times on the same machines?

## The third answer

**No.** [Scaling](../../docs/scaling.md#2000-mounts) has the figures, from bd56aec with ten failure domains.

- With lease proxies, the median call fell from 0.9 to 0.12 s, but the rate stayed near 3,000/s and the p99 rose from 6.3 to 25 s. The tree was 133 times larger, so this is not the effect of the proxies alone.
- The only processor sample is from the start of a warm-up: the busiest node was 33% idle, and the median node 69%. It does not show the bottleneck.
- In three minutes, which end with the start of the reference read, the mounts' logs named two nodes 34,000 and 22,000 times, and the third 6,700 times. Profile those two next.
- 157 reference reads gave `EIO`, against 1,317 before.
- `bench mixed` was not run.

One round of 180 × 4 MiB followed on those machines, with 30 mounts: c351041 reached 1.14 GB/s, bd56aec 1.91 and MooseFS 0.94. Their longest calls took 2.8, 2.9 and 38 s, and none had an error. The next run, c351041 with 128 KiB, gave no result in almost five minutes, and the series ended there. The cluster cost 338 core-hours, about half of them idle.
