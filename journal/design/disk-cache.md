# The cache on a worker's disk

**Problem.** The read cache ended with its mount, and held at most 4 GiB of files that were read once. Each remount of 2,000 workers fetched the reference files again.

| Layout | Decision |
|---|---|
| Log segments, as in memory | Not built: it needs an index of every interval in memory, and a scan or a checkpoint at each start. |
| One file for each fetch | Not built: random reads make millions of 4 KiB files, and a scan with other boundaries misses them. |
| **One sparse file for each 8 MiB of a source, with a checksum for each block** | A lookup needs no index, no lock and no sync. The index serves only the eviction. |

Sources are immutable, so nothing is invalidated. Each checksum covers the cluster ID, the inode, the source and the offset, so a restore or a misplaced file gives misses. CRC-32C does not stop a forgery, so the directory must be writable only by the mount's user.

Unlike the memory cache, it takes the first read of a new file too. The writes are in the background, and eviction prefers what was never read again.

`dd bs=4M` of 1 GiB, each through a new mount, at a load average of 90 (single runs):

| Mount | Fetched | Time |
|---|---|---|
| Without the cache | 1 GiB | 0.84 s; 1.08 s |
| With an empty cache, which dropped no write | 1 GiB | 1.52 s |
| With that cache again, still in the kernel's page cache | 0 | 0.67 s; 0.88 s |

A cold disk was not timed. A full disk was tested only with an injected capacity and a failing open.
