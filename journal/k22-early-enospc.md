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

**Fix.** Nothing moves: new files go where the space is. Each node gets a level, which rises each time that its available share falls by another quarter below that of the cluster. A client gives a new file its directory's range unless another has a lower level (`fs/locality.go`). In one run each, with a single level, the first `ENOSPC` came at 912 MiB instead of 407, and no disk had under 58 MiB free. With a single level, some layouts have no range that avoids all fuller nodes, and the test then reached only 80%.

**Cost.** A file outside its directory's range is created, renamed and unlinked by a transaction between two ranges. A client asks for the levels once per 32 files, at most four times a second. The entries of a directory stay on its three nodes.

**Test.** `TestSmallFilesOfOneDirectoryFillAllDisks` in `internal/fs` replaces the expected failure in `internal/cluster/placement`, with the same limit of 85%. It has six nodes and no placement.

**Still open.** The original test had seven nodes. There the result depends on the random layout: 82% in two runs of 20, and otherwise at least 88%. `TestSmallFilesOfOneDirectoryFillSevenDisks` is the intermittent expected failure.
