# The kernel's cached file size

The [mapping inode](mapping-inode.md) and the [size cache](size-cache.md) have replaced the kernel side of this design.

All figures are from Linux 7.3 on a shared VM. Counts are stale results in 1,500 checks.

[page-cache.md](page-cache.md) continues this entry. The mount now checks the result of its own `fstat` instead of making two, and falls back to `/proc/TID/fd` without the capability.

## Problem

With zero timeouts the kernel asks for the attributes every time, and still prefers its cached size in
`lseek(SEEK_END)`, and in `stat` during a growing truncate (this kernel; the self-test detects it).

## What each mechanism prevents

| Mechanism removed | Result |
|---|---|
| Raise the cached size before replying | 1,212 stale `lseek`s on a growing file, and 665 stale `fstat`s |
| Two `fstat`s by the mount on itself, for `lseek` after a shrink | 659 stale `lseek`s |
| Invalidate the attributes before raising | No failure in the racing tests. With a held reply, `lseek` gives 5 for 700. |
| Wait behind the inode lock for an earlier `SETATTR` | No failure in the racing test. With held replies, `fstat` gives 5 for 700. |

`interleaving_test.go` forces the last two orders.

## Raising the size

Only `NOTIFY_STORE` raises it without a reply.

| Option | Verdict |
|---|---|
| Store the true last byte | Not built. It costs a read per stat, and overwrites that byte in a dirty shared mapping. |
| Store zero bytes at the new size | A wrong guess: the kernel updates the size only if the length is positive. 1,118 and 614 stale results. |
| Store one byte from a null pointer | Chosen: none stale. The kernel raises the size, and then fails the copy, so no page changes. |

The choice depends on that order inside the kernel, so the self-test checks it and the mount warns if it
changes. go-fuse cannot send such a message, which is one reason that the mount owns the FUSE descriptor.

Each node keeps the least and the greatest size that the kernel can have cached. A file that has not grown
needs no store, and one that has not shrunk needs no call on the mount itself: `lseek(SEEK_END)` took
331 µs at the median on such a file (`fstat`: 378 µs), and 775 µs after a shrink.

## Calls on the mount itself

- They open the inode with `open_by_handle_at`, which accepts the ID of any cached node. `/proc/TID/fd/N` would need no privilege, but does not exist for `truncate` by path.
- They run on a thread with its own descriptor table, without the FUSE descriptor. Even `SIGKILL` waits for a reply, so an ordinary thread would keep a killed mount process, its connection and all its callers waiting forever. Twelve kills under a load of truncates, stats and seeks left no caller blocked.
- The wait for an earlier `SETATTR` is lazy. It costs nothing unless another thread stats the file within a second, and before the first thread's next stat or close.

`ATOMIC_O_TRUNC` would save one request per truncating open. It is off, because the kernel then lowers the
size outside the inode lock, where that wait cannot see it.
