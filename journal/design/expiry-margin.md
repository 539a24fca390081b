# Writers wait for the drop of many mapped pages (T138)

**Problem.** The writers stop waiting about 0.17 s after a subscription has expired. The early writeback and the early expiry of the [mapping inode](mapping-inode.md) left three cases: many dirty files, a large file with `O_RDWR`, which must not expire early (N16), and many processes that map the same pages. A file whose pages were cached from an earlier open also got no early expiry, because only a page read put it on the watch list.

**Decision.** The mount estimates the drop of each file, and asks for an **expiry margin**. The leader treats that as an extension, so no server code or format changed. The client subtracts it from the grant, so it expires when it did before, and a failover drops no more pages. The margin is 0 or 0.2 s for ordinary mappings, which keeps the wait for a dead mount below 2 s, and otherwise 0.8, 1.6, 3.2 or 5 s. `mmap` and `fork` send no request, so the mount counts the mappings in `/proc` while it has supplied over 16 MiB. Dirty pages need no bound of ours: `fuse_bdi_init` limits a connection to 1% of the dirty threshold.

One run each, on four cores of a machine with a load of 50 to 800. The figures are the pages or files that were still cached when a remote write returned, and its duration.

| Case | Before | After |
|---|---|---|
| 3 GiB with `O_RDWR` | 762,314 of 786,432, 1.6 s | 0, 4.7 s |
| 64 processes with 1 GiB each | all 262,144, 1.6 s | 0, 6.7 s |
| 400 dirty files | 0 | 0 |

**What failed.** The estimate was meant to have a factor of 4 as slack, but on this machine 3 GiB took 0.9 s of an estimated 1.0 s. The longer margins are therefore doubled. With 256 processes that map 1 GiB each, the drop took about 5 s, and 50,625 of 262,144 pages were left after a write of 6.3 s.

**What remains.** A leader cannot tell a mount that is still dropping from a dead one, so the wait needs a bound, and programs can create page table entries beyond any bound without a request. The bound is the existing 5 s of an extension. It is a choice:

| Rejected | Why |
|---|---|
| A higher bound | A registration lasts only as long as its session, which is certain for 8 s. A dead worker, or a read-only credential, could also block a file's writers for as long. |
| Bound the cached pages | It would take drops, which lose direct reads into writable files, and would make every model above the bound be read again for each pass. It does not bound the processes. |
| A margin instead of the early expiry | It is simpler, but by the estimate a dead worker with 150 libraries and 1 GiB mapped would delay a writer by over 2 s. |

**Pausing the processes that map the file** while a drop is overdue was rejected, because it harms them. A script applied `PTRACE_SEIZE` and `PTRACE_INTERRUPT` for 0.3 s to children that got no signal, on Linux 7.3, once each:

| The process | Result |
|---|---|
| Blocked in a `write` of 1 MiB to a pipe | It returned 65,536. A program that ignores the count loses the rest, in data that has nothing to do with the mount. |
| In `epoll_wait`, or in `recv` with a timeout | `EINTR` |
| Already traced, as by a debugger | `EPERM`, so it keeps running on stale pages |
| Paused | Another process still read its memory through `/proc/PID/mem` |

The mount cannot know whether any writer exists while it is cut off, so every long partition would have these effects on programs that only read an unchanged file. `SIGSTOP` interrupts the same calls, is visible to the parent and outlasts a killed mount. The freezer of control groups would need to move the process out of its job's group. Those two were not tried.

**Tests.** `TestWriterWaitsForTheExpiryMarginOfAnIsolatedCache`, those of `mount/expirymargin_test.go`, and the scripts `many_dirty_files_stay_stale` and `large_mappings_stay_stale`.
