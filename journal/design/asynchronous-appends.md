# Asynchronous appends

Kernel functions are those of `fs/fuse/file.c` in Linux 6.1.197, 6.12.124 and mainline commit 637315cb400e.
Observations are from Linux 7.3, whose own source was not available.

## Problem

`fuse_direct_IO` queues all requests of an AIO or io_uring call at once. The mount appended each one, so the
MiBs of an 8 MiB append landed in any order. `fuse_write_flags` passes `O_APPEND` but neither `RWF_APPEND` nor
`RWF_NOAPPEND`, so an `RWF_APPEND` call was a write at the kernel's cached size, on top of other mounts' appends.

Reading that function showed two more faults:

- After a failed write past the cached size, it calls `fuse_do_truncate`, which truncates the file to that size. An unmapped buffer is enough, without any WRITE request. Failing a call was therefore no safe answer until this was fixed.
- It never advances `ki_pos`. Three io_uring writes at offset -1 left `ccc`, and a local file `aaabbbccc`. Up to 6.12 only `O_DIRECT` takes this path. `kiocb_done` (`io_uring/rw.c`) stores the old position after the reply, so the mount cannot move it, and fails the second call.

## Options

| Option | Verdict |
|---|---|
| Turn off `ASYNC_DIO`, so that requests come in order | Not built. The queue depth becomes 1, the flags stay hidden, and a short io_uring read repeats at one offset. |
| Order the requests by their unique IDs | Not built. Readers race after `read`, and a killed request leaves a gap that only a timeout explains. |
| Collect all requests before the commit | Not built. A call of over 128 MiB exhausts the background requests. |
| Read the `iocb` or the ring entry from the submitter | Chosen. |

An append extends the cached size, so its submitter blocks with the inode lock. For AIO it is still in `io_submit`.
For io_uring the entry stays in the ring until it is reused. A submission explains a request if the file agrees, and
the kernel's splitting of its buffer has a part with that length and those first bytes. The first request to arrive
commits the whole call. Writes below the lowest size that the kernel can have cached skip the search.

Without one unambiguous submission, a request at or past the cached size commits on condition that the true size
equals the cached one. An append and a positional write then coincide, and nothing is overwritten.

## Wrong guesses

- The condition was first "the size is at most the offset". The second MiB then passed after a remote append of 6 bytes, and the first overwrote them.
- A stale entry for a shorter use of the same buffer makes only the first requests ambiguous. The later ones would commit the whole call again, so they check that no part has been stored.
- Every unexplained write first took the conditional path. The random test then failed an AIO overwrite after a remote truncation. A submitter that is not blocked cannot be appending.

## A raise between the kernel's two reads

`generic_write_checks` and `fuse_direct_IO` each read the cached size. If it rises between the two, an append does not
block, its `iocb` is gone, and `RWF_APPEND` looks like an overwrite. We first left this as too rare. But since writers
correct the kernel's cache, every remote append is such a raise, and `TestConcurrentAsynchronousAppendsAreWhole` failed
once. Two mounts that only append lost 2 of 80,000 records on a loaded machine.

Failing the writes that arrive just after a raise was rejected: a sequential AIO writer, whose file another mount extends,
sends exactly such requests. The mount instead raises the size under the inode lock (`appendrace.go`). If a request in
service holds that lock, it is past both reads. Otherwise the mount takes the lock with an `lseek` of its own. This applies
only to a file that is open for writing without `O_APPEND` and that grows elsewhere. Its cost was not measured.

## What remains

See [k1-unreadable-append-flags.md](../bugs/k1-unreadable-append-flags.md), [k3-rollback-truncates-appends.md](../bugs/k3-rollback-truncates-appends.md) and [n25-wrong-submission.md](../bugs/n25-wrong-submission.md).
