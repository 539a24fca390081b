# The cost of a FUSE request

**Problem.** With zero kernel timeouts, a `stat` is one request per path component and one for the attributes. Once read leases answer those locally, the request itself is the cost. go-fuse's loop keeps up to 16 readers blocked on the device, and the kernel wakes them in turn, so a sequential caller meets a different, cold thread each time.

**Method.** A server that answers with constants, and a process that calls `stat` in a loop. `BenchmarkEmptyRequest` keeps the single-caller case. Machine A is a 32-core virtual machine that ran nothing else. Machine B is of the same type, shared with other work, and at a low load its wakeups across cores are slow. Each cell has three runs.

| Loop | A: µs per request, one caller | A: thousand requests/s, 32 callers on 4 mounts | B: µs per request |
|---|---|---|---|
| go-fuse | 49, 40, 36 | 264, 276, 300 | 203, 213 (two runs) |
| Own workers, 4 blocked readers | 31, 30, 34 | 376, 376, 377 | |
| The same, and one worker polls | 42, 35, 30 | 395, 402, 408 | |
| One worker and no other reader | 24, 20, 22 | 241, 227, 233 | 103, 93, 93 |
| The same, polling with `sched_yield` | 26, 17, 15 | 218, 232, 234 | 26, 30, 30 |
| Caller and server pinned to one core | 18, 21, 17 | | 16, 18, 12 |

**Choice.** One worker is best for one caller and worst for many, so the transport switches. After 64 consecutive requests from one thread, the other readers retire. Any other thread's request ends that mode.

Polling is a trade-off between the machines, so the worker measures its own wakeups. After four reads that each slept for over 50 µs, it polls before the next 128, for at most 100 µs each.

| `ls -l` of 10,000 entries, s | Never poll | Always poll (f6aa437) | Poll after slow reads |
|---|---|---|---|
| A | 0.75 to 1.34 (15 runs) | 1.28, 1.74, 1.15 | 0.78 to 1.21 (12 runs) |
| B | 3.0, 3.1, 3.3 | 1.2 to 1.5 (six runs) | 1.3 to 1.6 (six runs) |

A handler can block, and some wait for a request of their own, so somebody else must then read. A watchdog adds a reader after 0.5 to 1 ms. That is the price: a second caller's first request can wait that long. The alternative was to hand over at each point where a handler can block, where one missed point is a deadlock.

A worker has one mapping of 1 MiB for its request and its reply, because at most one of them is large. go-fuse kept one buffer pool for each length, which reached 133 MB under varied reads. The workers are not bounded in number: lock waits and page faults on the mount's own files would deadlock a bounded set.

**What failed.**

- Polling beside blocked readers gained nothing for one caller (commit 100733f), because the kernel still wakes a reader. From that result polling was removed altogether (bb5dfd3), which was wrong: machine B had not been measured at a low load.
- Polling with several callers gave 29, 37, 19 against 41, 33, 32 thousand requests/s for two callers on B, which is within the noise. It was a fifth of the mount's CPU time during small-file creation.
- Pinning only the server, or giving it `SCHED_BATCH` or `SCHED_IDLE`, left B at 84 to 143 µs. The scheduler wakes the caller on another core.
- FUSE over io_uring was not tried. Both kernels have it, but behind `fuse.enable_uring`, a setting of the whole system that is off.
- Pinning the worker to the sole caller's processor, with `SCHED_IDLE` during the reply so that the caller wakes there too (ddaac18). On an idle 8-core machine with Linux 7.3, `ls -l` took 1.00 to 1.36 s against 1.38 to 2.03 (nine runs), and 32 KiB reads gave 351, 399, 387 MB/s against 267, 328, 326. On A, with Linux 6.18, it lost as much: 1.08 to 1.37 s against 0.93 to 1.06, and 319, 303 MB/s against 402, 389. It also needed private functions of the Go runtime, so that a starved thread could not delay a collection.
- On A, a watchdog interval of 4 ms, polling always, polling without `sched_yield` and a threshold of 25 µs all left `ls -l` at 0.92 to 1.27 s and reads at 335 to 411 MB/s. Never polling gave 1.12 to 1.28 s.
- Starting the next reader only once a handler is about to wait gained nothing: 38 and 42 thousand first stats/s against 38 and 40.

## A sole caller that commits

The watchdog replaced a worker during each commit, and the new reader did not poll. It now waits for a queued request, or for 16 checks. The `close` after a write fell from 107, 113, 108 µs to 82, 84, 80 on A, which is under 1% of a small file.

## Idle readers

A fifth of the mount's CPU time in the first `stat` was spent spinning on the lock of the kernel's request queue. The kernel wakes a blocked reader while it holds that lock, and on a virtual machine the interrupt takes about 8 µs. With fewer idle readers, a request more often finds none to wake, and a finishing worker takes it. Thousands of first stats per second on A, in two series:

| Idle readers, at most | 8 | 4 | 3 | 2 |
|---|---|---|---|---|
| First series | 38.3, 40.4 | | 44.7, 47.6 | |
| Second series | | **44.6, 48.8, 49.0** | 45.1, 48.5, 45.5 | 41.8, 43.6, 44.7 |

## Why the kernel caches no entries

Entry timeouts would remove most requests: a `stat` at any depth would be two. They cannot be made linearizable.

1. The kernel starts a timeout when the caller's thread processes the reply, not when the mount computed it. A pause of either process moves the expiry past the lease, by which time a writer has gone ahead.
2. The mount can invalidate the entry when it resumes, but a call can use the entry first.
3. The call's final request cannot repair that with `ESTALE`. A `GETATTR` does not show whether it came through a path, which the kernel would retry, or a descriptor, where the error reaches the program.

A cached entry also skips the search permission of its directory. `default_permissions` restores that check at the price of a `GETATTR` per component, which is what the cache was to save.

## The memory of many large reads

2,000 threads each read 4 MiB of one 512 MiB file. The fetches had a budget, but the replies had none: `smaps` showed
150 to 195 MiB in the workers' buffers. Peak resident MiB of the mount after two such rounds, on a loaded machine:

| Variant | Runs |
|---|---|
| Before | 422, 456 |
| A gate that admits 48 MiB of large direct reads | 734, 828 |
| A buffer counts toward the resident limit until it is unmapped | 414, 468 |
| Both. Chosen. | 243, 245 |

The gate alone was expected to suffice, and was worse. An ending worker returned its share of the resident limit
before its `munmap`, so any number of full buffers could await theirs. That first gate also kept a spare worker's
share until its next request. A round took 4.0 to 5.4 s with both, and 6.8 to 7.9 s before; the load makes that no benchmark.

The reads of an unavailable range could fill the gate and block all others. It therefore opens when no admitted read
has ended for 1 s, and the bound does not cover the reads that pass then.
