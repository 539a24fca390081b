# Whole-call atomicity in the mount

All timings are from a 32-core VM on Linux 7.3 that other builds and tests were using (load average 35 to 50).

## Problem

The kernel splits a `read` or `write` at 1 MiB or 256 buffer segments, and marks no request as
the last. With one commit or snapshot per request, the first run of the mount's tests shows torn
3 MiB reads, a torn 3 MiB append, a prefix left by a write that then faults, and an `RWF_APPEND`
write on top of another mount's bytes.

## Options

| Option | Verdict |
|---|---|
| One commit per request | Readers see prefixes. Kept only for callers that cannot be inspected, and counted. |
| Buffer, and commit in the last request | Not built. The last is unmarked, and if it fails the call still returns the length of the others. |
| Raise `fs.fuse.max_pages_limit` | Not built. It is a system-wide setting, ends at 256 MiB, and go-fuse sizes every request buffer to match. |
| Read the call from `/proc/TID/syscall`, and commit all of it in the first request | Chosen. |

The file layer pulls the buffer through an `io.ReaderAt` over `process_vm_readv`, and the first
1 MiB comes from the request itself. One write of 2 GiB − 4 KiB peaked at 109 MB resident in the
mount process, and one read of that size at 132 MB. Fifteen writers that were killed around a
32 MiB write each left a whole version.

## Cost

| Inspection (`BenchmarkFindCall`) | Time |
|---|---|
| A call of one request, opening `/proc` each time | 10.4 to 11.0 µs |
| The same, with a descriptor cached per thread | 3.6 to 3.7 µs |
| The first request of a split `write`, with the checks of file, offset, bytes and `RLIMIT_FSIZE` | 48 µs |

Inside a running mount, with cold caches, the cached case took 11 to 13 µs at the median and at
most 49 µs at p99, against 78 µs for a request that does nothing.

If the system call's length equals the request's, nothing else is checked: whether or not that call
issued the request, the request stands alone. Only a read under 256 bytes needs no inspection. Small
writes cannot skip it, because `RWF_APPEND` shows nowhere else.

## Details that decided

- **The file is identified by device and inode**, from a `statx` of `/proc/TID/fd/N` that sends no request. The mount ID in `fdinfo` differs under a bind mount, so it would reject every container.
- **A later request is recognized by the thread's `syscr` or `syscw` counter.** With offsets alone, `TestReadAfterShortReadTakesNewSnapshot` reads old bytes.
- **A caller that is still running is waited for by CPU time, not elapsed time.** An AIO submitter may never block, and a synchronous caller may be preempted for any duration before it does. A timeout would split the second kind of call on a busy machine. The price is 20 to 30 ms on a request whose submitter keeps computing.
- **A transient inspection error fails the call.** If the first request were committed alone and the second inspected, an append could be committed twice.
- **Abandoned calls are found by the same counter**, not by a timeout, because a frozen caller resumes.
- **The self-test uses a separate temporary mount** (13 to 15 ms), so the real one has no hidden file. A process may always inspect itself, so capabilities and Yama are checked directly.

`--allow-split-calls` gains a mount where inspection is impossible, such as a container without
`CAP_SYS_PTRACE`. It is off because the first paragraph then applies.

## Reading a buffer can block

- **A killed mount hung** if its thread had faulted on a file of the same mount. `request_wait_answer` (`fs/fuse/dev.c`, 6.1.197) ignores SIGKILL once a request has been read, and the thread kept the device open. Such reads now run on pooled threads with their own, nearly empty descriptor table. That adds two thread switches to each piece of 1 MiB, which has not been timed. Paths and vectors, which the kernel has just read, skip the switch until the mount has served a page. A second process that aborts the connection was not built, because a kill of the control group ends it too.
- **A slow fault held the staging budget.** A read that takes over 100 ms now releases its share until it ends. Reading before the budget is taken would cost 1 MiB for each waiting writer, and the parallel copy.

## What the kernel leaves undecidable

Functions are those of `fs/fuse/file.c` in Linux 6.1.197, and in mainline commit 637315cb400e.

| Caveat | Source |
|---|---|
| AIO and io_uring overwrites and reads are atomic per request | `fuse_direct_IO` returns `-EIOCBQUEUED`, so the arguments can be gone before the request arrives. `fuse_send_read` and `fuse_send_write` mark no request as first or last. |
| So are the calls of a caller that cannot be inspected, or whose descriptor or buffer changes | The same two functions. `fuse_get_req` (`dev.c`) reports PID 0 for a caller in an outer namespace. |
| So are `sendfile` and `splice` into a file | `fuse_splice_write` writes one pipe load at a time. The later bytes of a pipe need not exist yet. |
| A short count after the death of the mount | `fuse_direct_io` ends with `return res > 0 ? res : err`. |
| The position after an append | `fuse_direct_io` computes it from the cached size. A reply has only a count. |

In the first three, every byte is at its right offset. Refusing them was rejected: any request of 256 bytes can be
part of a longer call, so it would refuse ordinary programs. Ending a read early when the version changes was
rejected too, because programs take a short count for the end of the file.

A 32-bit x86 call is now decoded. Its numbers collide with no 64-bit call that transfers data. 32-bit ARM is not decoded, for lack of a machine to test on.
