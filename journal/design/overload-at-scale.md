# 300 writes of 4 GB on separate machines

## The question

On one machine, `overload_fails_large_writes.py` now passes with saturated links and with CPU quotas, and the overload soak has no failed call. Those have at most 12 nodes and 2 GB. The failure that they imitate (215 of 266 writers with `EIO`, and 558 ranges without a leader) needed 114 machines, thousands of splits and 1.8 TB, which one machine cannot hold.

Do credits, per-peer timeouts and stripe relocation keep 300 writes of 4 GB free of errors there, while a node is killed or paused for 8 s every 20 s? And with no fault, do 480 streams into one directory stay below 2 s per call, with no node taken for failed?

The smallest cluster that answers the first has 115 storage machines of 2 cores, because each holds about 24 GB, and 30 workers of 4 cores.
