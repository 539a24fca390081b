# K13, N37: a large read returned a short count

**Found by** independent tests of calls during faults. A read of 256 MiB returned 33 MiB when the cluster was lost (K13). One of 192 MiB did likewise when the mount was paused for 7 s and the file was overwritten (N37).

**Cause.** Each request fetched its own part of the snapshot. `fuse_direct_io` returns the length of the earlier requests if a later one fails.

| Option | Verdict |
|---|---|
| Write the snapshot's lease before the first reply | Not built. It covers only a short pause, and costs a commit for each read. |
| Let later requests wait for the cluster | Not built. The call would have no timeout. |
| Keep the snapshot in memory or in a local file | Not built. A call can have 2 GiB. |
| Store the snapshot in the caller's buffer before the first reply | Chosen. |

**Fix.** The first request stores all bytes with `process_vm_writev`, or fails the call. If the snapshot is freed meanwhile, it starts over with a new one. Each reply then repeats its part of that buffer. An asynchronous request can be mistaken for the first of a call, so only one request fills a call's buffer, and the true first one waits for it.

A buffer with `PROT_WRITE` alone cannot be read back, as an independent test showed, so its requests use the snapshot and can still end short.

**Cost.** Two more copies of a read above 1 MiB. A failed read can have changed its buffer.

**What remains.** If the mount process dies between two requests, a read or a write returns a short count, and a write has been committed whole. No process is left to answer, and the kernel computes that count. Committing in the last request would report bytes that were never stored. The next call gives `ENOTCONN`. No fix is possible: after any failure, `fuse_direct_io` ends with `return res > 0 ? res : err`. `TestWriteIsWholeOrFailsIfItsMountEnds` is the expected failure.

**Tests.** `TestReadThatHasBegunToReturnNeedsNoCluster`, `TestSplitReadChangesOnlyItsOwnBytesOfTheBuffer`.
