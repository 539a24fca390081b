# Where the time of a handoff goes

**This is not the full size.** No cluster of separate machines was available. Everything ran on one virtual machine with 32 cores, 128 GiB and one disk, with the code of efd8779e. Each column is one run, and **the host took over 40% of the processor time** in both.

    nereid cluster start DIR --nodes 12 --mounts 30 --debug
    python3 scripts/profile_handoff.py DIR FILE_BYTES WRITE_BYTES

One worker on each mount writes a file, rewrites an eighth, truncates and renames it, and verifies it through the next mount. No call failed.

| 12 nodes, 30 workers | 4 MiB writes, files of 256 MiB | 16 KiB writes, files of 24 MiB |
|---|---|---|
| Time, and verified bytes | 30.5 s, 8.02 GB | 47.8 s, 0.72 GB |
| Limit | 19.2 s | 1.8 s |
| Time over the limit | 1.6 | 27 |
| Written: 50%, 90%, last worker, s | 19.2, 19.6, 20.3 | 42.1, 43.4, 43.8 |
| Rewritten | 21.2, 21.6, 24.7 | 45.6, 47.4, 47.6 |
| Truncated | 21.4, 22.1, 26.0 | 45.8, 47.5, 47.6 |
| Renamed | 21.7, 22.7, 26.4 | 45.8, 47.5, 47.7 |
| Verified | 28.7, 30.1, 30.5 | 46.1, 47.6, 47.8 |
| Long tail | 0.4 s | 0.2 s |
| `write`: median, 99%, ms | 287, 523 | 21, 85 |
| `read` of 4 MiB | 22, 578 | 8, 104 |
| `rename`: median, longest of 30 | 255, 554 | 25, 85 |
| Cores until 90%: user, kernel, idle, taken by the host | 17%, 19%, 18%, 46% | 11%, 15%, 32%, 42% |
| Their busy samples: computing, sending, disk | 64%, 32%, 4% | 73%, 20%, 8% |
| Of those samples, wakeups and scheduling | 18% | 38% |
| The disk: busy, GB written, GB read, flushes | 99%, 14.0, 9.1, 5,998 | 98%, 5.3, 0.8, 49,394 |
| What a `write` waits for, as means on the nodes | Of 284 ms: a credit 34, a fragment's storage 72, the chunk's key 77, a commit 100. These overlap, and commits include other calls. | Of 25 ms: 22 for the append to the logs, which includes their sync |
| The last three workers against the others | 0.5 s more in writes, 0.8 in rewrites and 0.9 in reads | 1.8 s more in writes |

**The limit** is the written bytes, times 1.5 for the 4+2 code, at the disk's best rate. `fio` wrote 0.71 and 0.59 GB/s and read 0.56, with six direct streams of 1 MiB. It assumes that reads come from memory. It omits the 1,728 syncs in sequence of each small stream, whose least time was not measured, so it is too low there.

**Why the last were last.** All had the same work, and there was no fault. The last ones waited longer in the same queues. The tail is about 1% of the time, so it is not the problem.

**What stands in the way.** Large writes keep the one disk busy, and their reads come from it too. Small writes wait for syncs: about one flush for each write, and 6.2 bytes on disk for each byte written. Twelve logs share one device here, so this says little about [separate machines](handoff-on-separate-machines.md), where the nodes' processors were the limit. Nothing was tuned.

## 60 nodes and 300 mounts did not finish

With files of 48 MiB and 4 MiB writes, the script gave no result within 240 s, against a limit of 36 s. The logs of that run have 24,735 suspicions of live peers, 5,148 slow requests, and 1,386 completed and 1,279 failed placement actions. **Two writes failed with a timeout,** although no node was down (T455). During the next attempt, with 16 KiB writes, the load average was over 1,200, no core was idle, and the host took 23%. That one was ended.

[T455](../bugs/t455-overload-fails-writes.md) has the causes, and a comparison with 30da106c at a smaller size.
