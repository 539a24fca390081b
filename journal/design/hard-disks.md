# Chunks on hard disks

## Method

No hard disk was available, and the kernel had no device mapper. `internal/verify/harddisk` therefore serves an image through FUSE to a loop device: one head, 8 ms for any seek, 200 MB/s, a queue in offset order and no cache. Real drives read ahead and seek faster over short distances, which it omits.

`scripts/bench-hard-disks.sh` puts eight nodes on such disks, with 4+2 coding, the engines on tmpfs and 2 GiB of files. Everything shared four cores of a busy machine, so **the counts mean something and the times little**. A GB is one that the disks transferred. A range covers all runs, and a single figure is one run.

| Phase | Seeks per GB, XFS | With its log on another device |
|---|---|---|
| 4 writers of 4 MiB | 1,364 to 1,705; on ext4 1,775 | 376 to 498 |
| 3 sequential readers | 1,076 to 1,194 | 847 to 851 |
| Handoff, 8 × 4 MiB, on the six nodes after two losses | 819 | 604 |
| Handoff, 8 × 16 KiB, likewise | 1,857 | 1,045 |
| Repair | 1,137 to 1,312 | 867 to 1,025 |
| Scrub of an idle disk | | 12 to 24 |
| Deletion of 2 GB of files, in total | 189 | 109 |

- **The filesystem's log costs most of a write.** Each `fdatasync` records that preallocated blocks are now written: a seek to the log and one back. An external log cuts the disks' time for the writers from 55 to 70 s to 32 to 41 s, where the bytes alone take 17 s. That is the documented layout.
- **Reads and repairs seek once for each fragment of 1 MiB,** which limits a disk to about 80 MB/s. Concurrent writers interleave their fragments. Only larger chunks would change that.
- **Commits do not wait for the disk.** A 4 KiB write took a median of 1.0 to 1.3 ms, although each renames the marker there.
- **Repair does use what clients leave.** The disks were busy for 73% of the time, both alone and beside four random readers. A rebuilt GB takes about 60 s of disk time, for four reads and one write.

## Tried and removed

| Option | Commit | Without | With | Verdict |
|---|---|---|---|---|
| Backfill in the disk order of a source, with the same sources for a batch | 6d244f91 | 1,312 and 1,025 seeks per GB | 1,313 and 1,016 | No gain. A range has every nth fragment of a disk, and n grows with the disk. Only a repair of all its ranges at once could be sequential. |
| A write waits for the running sync, to form larger groups | da02216b | 1,668 and 1,705 | 1,709 and 1,750 | No gain. Four writers probably leave too few writes at a node to share a sync. |
| Backfill gets the whole window less the clients' writes, instead of an eighth | da02216b | 0.29 GB/s; reads of 29 ms, p90 82 | 0.32 GB/s; 39 ms, p90 111 | Clients pay more than the repair gains |
| The scrub reads 8 MiB at once | 400e3da9 | Beside readers, about 380 seeks in 4 s and 0.19 GB/s; their p90 22 and 23 ms | 110 and 0.24 GB/s; 42 and 40 ms | Likewise. It may win on saturated disks, which were not measured. |

The first option shared its runs with the second or the third. Those do not act on the reads of a repair without clients.
