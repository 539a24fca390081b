# T111: old mounts collected garbage without pause

**Found by** the strict soaks of seeds 33 and 35. All 14 calls of over 2 s were on mounts that had run for 9 minutes or more. Such mounts used 1.3 to 1.4 cores, and a younger one 0.5.

**Cause.** The memory limit was at least 1.5 times the live heap, but it also covers the runtime's metadata and the free slots of partly used spans. After 4 minutes, a mount had 53 MB live and about 37 MB of those. Its collector had 13 MB of headroom left, and had gone from 0.6 cycles a second to nearly 3. The live heap grows with the kernel's inode cache, which keeps files that other mounts have removed.

**Fix** (`cmd/nereid/memory.go`). The limit is also at least that overhead plus 1.25 times the live heap.

In one sample of a later soak, a mount of 9 minutes used 0.87 cores, and two younger ones 0.63 and 0.71. The heap still grows with the inode cache.

**Cost.** Memory: that mount had 232 MiB resident, and the younger ones 206 MiB.

**Test.** `TestMemoryLimitLeavesHeadroomInAFragmentedHeap`.

**Soaks.** On 8 cores, seeds 33 and 35 each had seven calls of over 2 s in 20 minutes before this fix and that of T112. After them both pass, with longest calls of 1.86 and 1.79 s. Seeds 32 and 34 pass their 6 minutes.
