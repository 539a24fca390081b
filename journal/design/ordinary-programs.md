# What ordinary programs pay in the mount

**Problem.** [Kernel permission checks](kernel-permissions.md) and a [current page cache](page-cache.md) made the mount slower than d97b26b. No ordinary workload was to lose more than 10%.

## Comparison

`scripts/bench-paths.sh` (1,000 calls), `bench-page-cache.sh` and `bench-programs.sh` on a 32-core machine with Linux 6.18, three alternating runs. "Before" is "After" with the five changes below reverted. **The host slowed by about a third during the second run, after d97b26b's turn**, so compare the first figures with each other, and the third.

| | d97b26b | Before | After |
|---|---|---|---|
| Small files/s | 2,890, 2,960, 2,541 | 2,439, 2,688, 1,809 | 2,790, 1,819, 1,843 |
| `tar -x`, s | 2.25, 2.32, 3.18 | 2.73, 2.45, 3.60 | 2.18, 3.93, 3.33 |
| `diff -r`, ms | 386, 471, 608 | 253, 244, 270 | 212, 355, 264 |
| 1 appender, appends/s | 710, 804, 415 | 933, 843, 698 | 976, 849, 773 |
| with 6 remote tailers | 625, 702, 446 | 437, 417, 378 | 467, 353, 353 |
| with a local and a remote tailer | 729, 763, 387 | 645, 477, 460 | 645, 446, 425 |
| 16 appenders | 8,452, 8,297, 6,047 | 7,407, 5,644, 5,511 | 7,398, 5,223, 5,469 |
| with 6 remote tailers | 7,584, 8,436, 5,031 | 7,475, 4,787, 4,545 | 6,888, 5,028, 6,083 |
| with local tailers | 7,774, 8,495, 5,953 | 5,779, 4,274, 4,352 | 5,619, 4,281, 5,387 |
| 16 writers in one file, 1 mount, s | 1.24, 1.35, 1.57 | 1.35, 1.40, 1.84 | 1.38, 1.81, 1.64 |
| 3 mounts | 1.29, 1.40, 1.53 | 1.17, 1.37, 1.83 | 1.24, 1.97, 1.64 |
| `ls -l` of 100 active writers, ms | 212, 211, 244 | 257, 307, 416 | 176, 266, 266 |
| `stat` of six components, µs | 199, 278, 147 | 423, 381, 357 | 298, 480, 639 |
| while they change | 522, 392, 400 | 1,519, 1,657, 1,860 | 1,327, 1,317, 1,404 |
| and after any `mmap` | 371, 421, 536 | 2,446, 2,952, 3,190 | 1,358, 1,433, 1,697 |
| `open` and `close` of a new file, µs | 337, 258, 367 | 414, 478, 568 | 469, 509, 497 |
| `msync` of 32 MiB, ms | 85, 96, 102 | 270, 358, 426 | 119, 158, 117 |
| of 256 scattered pages | 24, 26, 39 | 635, 458, 914 | 162, 127, 98 |
| `cp` of 64 MiB, ms | 266, 320, 276 | 240, 238, 294 | 215, 406, 310 |
| `shutil.copyfile` | 2,345, 2,768, 3,240 | 1,445, 1,324, 1,785 | 1,308, 2,220, 1,967 |
| `seek` and `read(100)`, ms | 5.4, 5.5, 5.8 | 1.1, 1.1, 0.9 | 1.0, 1.6, 1.3 |

Tailers miss the 10%, and small files probably do. Shared appends are at the limit.

I did not find why one appender loses a quarter to remote tailers. I suspected subscriptions and delegations, but 3,989 commits came with only 221 watch requests, and a run of 523 appends had one grant.

A small file takes 29 `GETATTR` and 20 `LOOKUP` requests, with its check and removal. Reading requests and writing replies is 30% of the mount's CPU time there, and the `GETATTR` handler 7%, so only fewer requests would help.

## Changes

Each affects different rows, which gives its own gain. The figures are medians.

| Change | Gain |
|---|---|
| A walk resolves the caller's path once, not at each changing directory | `stat`, 1,657 to 1,327 µs |
| A path in resident anonymous memory is read without the isolated thread. One served page had turned that thread on for good. | The surcharge after `mmap`, 1,295 to 106 µs |
| Writebacks that have waited for a merge share the next commit: adjacent ones up to 16 MiB, and 128 KiB of others | `msync`, 358 to 119 ms, and 635 to 127 ms |
| The `LOOKUP` of a changing file repeats its last reply if a `GETATTR` must follow. A first listing gains nothing. | `ls -l`, 307 to 266 ms |
| The permission check of a read-only open reads no size | None in this table, whose file has a lease. While another mount appends, only `OPEN` still makes round trips: its handler took 980 µs, and those of `LOOKUP` and `GETATTR` 40 and 30 (a busy machine). |

`st_blksize` first depended on whether the file had a writer. `stat` and `fstat` of an unchanged file then differed, which go-fuse's POSIX suite rejects. It now depends on whether the file is empty. A buffered appender to an existing file therefore writes 128 KiB at a time, not 4 MiB.

## Not built

- **`sendfile` at half of `cp`.** It reaches a sixth. The kernel moves 16 pages at a time through a pipe without a descriptor (`splice_direct_to_actor`, `fs/splice.c`), and waits for each request. A signal ends the call between any two: with a timer, a call for 32 MiB returned 983,040. Committing ahead from the source would then leave bytes that the call did not report, and replying early would report bytes that are not durable. Log records that become valid only with their request would do, but change the delegation protocol.
- **Pages that survive another job's `mmap`.** Only a handle without direct I/O keeps them. The mount could open a mapped file that way, [as on Linux 6.1](older-kernels.md). Its AIO and io_uring reads would then be atomic only per page, depending on what other programs do, and `read` half as fast.
- **A separate kernel inode for a local tailer** would end its subscription, and also its inotify events.
- **Renaming the [restore marker](restored-disks.md) during the log's sync.** A power loss could leave the marker ahead of the log, and the node would take itself for a copy.
