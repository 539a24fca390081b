# What limits the data paths on 60 nodes

[The first runs](first-scale-runs.md#data-and-faults) has the figures. These bottlenecks were found and not removed.

## Large handoffs: the workers' links and cores

A worker sends each written byte three times ([fan-out](payload-fan-out.md)), through a tunnel that uses its two cores. Two writers for each machine gave
1.06 GB/s (fd0532f) with a sampled worker 48% idle, because each waits for its 4 MiB write. Three gave 1.19 GB/s (ec6353f). More did not fit the time.

Every machine has the same work, so the slowest one ends the run. With two writers, the median file was renamed after 80 s and the last after 99 s.
The machines' own send rates ranged from 129 to 497 MB/s. A larger cluster has a slower slowest machine, which explains most of the lost efficiency:
the slowest of ten small clusters took 158 s, and the large one 162 s.

Forwarding from the leader would cut a worker's traffic by two thirds, and probably wins on this rig. It was not brought back, because the design target has 2 to 33 workers for each node, and this rig has half of one.

## 16 KiB handoffs: one range for each directory

Small writes are inline in the inode's range, and a directory's files share a range. On 12 nodes, 96 writers in one directory reached 12 to 18 MB/s,
and 38 to 50 MB/s with a directory each. The range gets about 1,200 requests/s, below the rate at which it would split, and a split by load never divides a directory's files.

A split by inline bytes would not be enough. Both halves stay on the same three nodes, and placement balances sizes and counts, not load. The next step is a load figure in the
planner's weights, and then such a split. Its cost is a two-phase commit for later creations in that directory.

## One reference file: the readers move together

300 readers reached 3.1 GB/s, and ten separate clusters on the same machines 4.6 GB/s in all. Readers that start together stay within their 32 MiB of readahead,
which is two or three stripes and so six to nine nodes. That would give about the measured rate, but it is a guess: the traffic of each node was not recorded.
