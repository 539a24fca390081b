# Synchronous and large requests

This replaces most of [asynchronous-appends.md](asynchronous-appends.md).

## Problem

With `FUSE_ASYNC_DIO`, a request could arrive while its thread was in any later call, and the requests of one call arrived in any
order. Each race got its own mechanism: call gates, write claims, extensions and gaps, append barriers, raises under the inode
lock, extra background slots, and a history of each ring. T98, T143 and T174 remained, and Node.js could not read a file (G9).
With requests of 1 MiB, a longer AIO or io_uring call was torn (K19, T5, K13).

## Changes, and what each gains

| Change | Gain | Cost |
|---|---|---|
| No `FUSE_ASYNC_DIO` | Those mechanisms go. On Linux 7.3, offset -1 works. | A queue depth of 1 for each thread. A prototype with 1 ms per request fell from 12,000 to 800 calls/s at depth 16. |
| Requests of 32 MiB and a page, with 2,048 spare page slots | In the prototype, torn 8 MiB asynchronous reads fell from 11 of 35 to 0 of 39. A shorter READ needs no inspection. | A sysctl, and larger buffers |
| `EACCES` outside the PID namespace | K1, K28, K35, K38, N42, T52 and T83 need an explicit flag. | Such callers need that flag. |

## Memory

One run each, of the third release and of this change, on a loaded machine.

| Peak resident memory of a mount, in MiB | 1 MiB requests | 32 MiB requests |
|---|---|---|
| Idle | 27 | 25 |
| After one write and one read of 32 MiB | 79 | 102 |
| 2,000 threads in `pread` of 32 MiB, 15 s into an outage | 179 | 182 |
| The same with `pwrite`; at most about 500 of the large requests had arrived | 1,532 | 290 |

The blocked reads reserve 64 GiB of address space. `isatty` took 54 µs instead of 32.

## The size history

An append and the rollback of a failed asynchronous write both read the cached size under the inode lock, and neither request says so.

| Option | Verdict |
|---|---|
| Raise the size only under the inode lock | The former design. Its timeouts needed ambiguous sizes, and those needed barriers. |
| Keep a lower bound of the cached sizes | Every sparse write with unreadable flags would be refused. It only decides whether to search for the flags. |
| Forget a size after a second | A delayed append would overwrite. |
| Keep each size until a holder of the lock proves it unused | Chosen. If nobody takes the lock, the only effect is an `ESTALE`. |

We first recorded the size of every reply. The mount's own calls repeat old attributes that the kernel discards, which put an
outdated size after the current one, and a write at it was refused.

The plan was to search for `RWF_APPEND` only after a conditional commit had failed. That commits the first request of a longer
append, or a pinned prefix, by itself, so the search comes first.

## Kernels that do not advance a ring's offset

The plan was to refuse every ring request at the file position, and to parse no ring. But a program's first call at the explicit
offset 0 is at the position, so no program with `O_DIRECT` would have run on Linux 6.12. The mount uses the entries that it
decodes for appends anyway, without any order or history. The same entries give the request that repeats a short transfer.

## A killed writer (G11)

We considered answering the request early and letting its handler continue. The handler assumes that its caller holds the inode
lock and its buffer, and later calls would need a new queue. But a commit whose context ends is already settled before the next
call on its inode. So the kill only cancels the context, which covers every kind of change. Two things were missing: the `close`
of the exiting process has no pending signal, and the release of its locks ignored the context.

## Transactions (K8)

The kernel refuses some writes without a request, so only the program knows of them. `COMMIT_BYTES` compares its count.
`nereid write` uses the Go client, where every failed write fails the transaction, and needed no change.

## A ring resumes a short read

Synchronous requests made a new wrong answer, which the prototype had missed. A ring repeats a synchronous short read for the rest of
its buffer, so a file that was overwritten from `old` to `new and longer` between the two requests read as `old and longer`.
Answering that request with the end of the file would be stale for a program that makes the same request itself. So the mount keeps
a hash of each short read, serves the rest if those bytes are unchanged, and otherwise gives `EINTR`.
