# K22: ENOSPC while `df` offers space

Found by the developers' own measurements.

**The engine's device is fixed.** A node with `--engine-directory` on another device now measures both, and each has a reserve. Its available bytes are at most 1,024 times those of the engine's device, so both reach 0 together and every check of a full node applies. `status` reports `engine_device_full`. `TestNodeRecoversFromFillingItsEngineDevice` shows it.

**The small files of one directory** filled the ranges that split from one, on the same three nodes, and placement weighs replicas without reading a source's space.

The first attempt moved metadata from nodes whose engine is 40% full, and split at 1/32 of the capacity. 16 threads wrote 64 KiB files on seven disks of 500 MiB, where 962 MiB would fit.

| Design | First ENOSPC, MiB | Stored, MiB | Least free space, MiB |
|---|---|---|---|
| Weights only | 384 | 411 | 58 |
| Moves for space | 603 | 757 | 0: two nodes stopped, and deletions failed |
| The same, with [snapshots admitted whole](t13-full-follower-blocks-majority.md) at three times their size | 593, 520 | 791, 718 | 30, 6 |

Each move leaves garbage on both nodes, which only a compaction frees, and the first run made 485. An early `ENOSPC` loses nothing, whereas a node without space serves no read. The moves were therefore left out. A second attempt took the free space from the sizes of the ranges, so that garbage caused no further move. It still made 110, stored 437 MiB, and left one disk 2 MiB.

**First fix.** Nothing moves: new files go where the space is. Each node gets a level, which rises each time that its available share falls by another quarter below that of the cluster. A client gives a new file its directory's range unless another has a lower level (`fs/locality.go`). In one run each, with a single level, the first `ENOSPC` came at 912 MiB instead of 407, and no disk had under 58 MiB free. With a single level, some layouts have no range that avoids all fuller nodes, and the test then reached only 80%.

Comparing the highest level of each range still stopped at 69 to 75% on five nodes, where any two ranges share a node and so tie, and at 82% in some layouts of seven. A model of the initial layout compared the alternatives. It gives the least used share of 40 or 60 layouts:

| Choice of the range | 4 nodes | 5 | 7 | 9 |
|---|---|---|---|---|
| Highest level | 75% | 60% | 82% | 71% |
| Sorted levels | 88% | 88% | 89% | 88% |
| Sum of the levels | 88% | 89% | 88% | 88% |
| The fix | 95% | 96% | 91% | 92% |

**Fix.** Nodes report their available shares instead of levels. A file leaves its directory's range once a node of that has a quarter less than the nodes outside it, and goes to the drawn range with the least sum of inverse shares. The mean of all nodes reacts too late: on four nodes, every range includes two of the three fuller ones.

On real nodes of 300 MiB, files of 60 KiB in one directory then filled 424 of the 436 MiB that `df` offered on five nodes, instead of 325. Seven nodes took 599 MiB and had 18 MiB of disk left in total. There `df` offered 1,222 MiB, because it counts new bytes as erasure-coded, and small files have three copies.

**Cost.** A file outside its directory's range is created, renamed and unlinked by a transaction between two ranges. A client asks for the shares once per 32 files, at most four times a second. The entries of a directory stay on its three nodes.

**Test.** `TestSmallFilesOfOneDirectoryFillAllDisks` in `internal/fs` replaces the expected failure in `internal/cluster/placement`, with the same limit of 85%. It has four to seven nodes, a random layout and no placement. The least of 20 runs was 97%, 97%, 100% and 94%.
