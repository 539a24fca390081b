# T204: a mount's memory grew with every file that it had seen

**Found by** the strict soak of seed 71. In one hour, the resident memory of a mount grew from 208 to 373 MiB. [T111](t111-old-mounts-collect-garbage.md) had noted the growth.

**Cause.** The mount keeps a node of about 1.8 KB for each inode in the kernel's cache. The kernel forgets an unused one only under memory pressure, even if another mount has removed the file. After 8,000 such removals, the nodes were half of a mount's live heap. The soak's own mount was not profiled.

**Fix** (`pruning.go`). Every 5 s, the mount sends `FUSE_NOTIFY_PRUNE` for all nodes but the newest 16,384. The kernel drops those that nothing uses, as memory pressure would.

**Cost.** An older file that is not in use loses its kernel inode. That was not timed.

**What remains.** Kernels before 6.18 lack the notification. Invalidating entries instead was rejected by reasoning: that takes the lock of the directory, detaches mounts and breaks `getcwd`, and the mount cannot tell which entries are in use.

**Tests.** `TestPruningDropsOnlyUnusedNodes`, which is an expected failure on those kernels.

**Pruning silenced inotify (G2).** A watch keeps its inode, but no entry. The kernel forgot the ancestors, the next walk gave them new IDs, and so it gave the watched name a new node too. Sparing directories with known children from pruning would have left the same bug under memory pressure. The table instead keeps a forgotten directory while a node is bound through it, which costs at most one node for each ancestor of a watch (`TestWatchesOutlastPruning`).
