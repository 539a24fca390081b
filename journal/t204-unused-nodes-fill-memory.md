# T204: a mount's memory grows with every file that it has seen

**Found by** the strict soak of seed 71. In one hour, the resident memory of a mount grew from 208 to 373 MiB. [T111](t111-old-mounts-collect-garbage.md) had noted the growth.

**Cause.** The mount keeps a node of about 1.8 KB for each inode in the kernel's cache. The kernel forgets an unused one only under memory pressure, even if another mount has removed the file. After 8,000 such removals, the nodes were half of a mount's live heap. The soak's own mount was not profiled.

**It is open.** A build sent `FUSE_NOTIFY_PRUNE` every 5 s for all nodes but the newest 16,384. After 40,000 removals its nodes took 22 MB, and the mount's tests passed while all unused nodes were pruned every 5 ms. It was not merged, because neither a soak nor an independent test has run it.

Kernels before 6.18 lack that notification. Invalidating entries instead was rejected by reasoning: that takes the lock of the directory, detaches mounts and breaks `getcwd`.

**Test.** `TestNodeOfARemotelyRemovedFileIsForgotten` is the expected failure.
