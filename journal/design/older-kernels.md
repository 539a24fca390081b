# Linux 6.1

**Problem.** The mount had run only on recent kernels. Debian 12 has 6.1, which is now the oldest supported one. `make test-kernel` boots it under QEMU. The mount probes each difference in its self-test, because distributions backport.

## A failed lookup detaches the name

`fuse_dentry_revalidate` (`fs/fuse/dir.c`, 6.1 and 6.12) calls a name invalid after any error but `ENOMEM` and `EINTR`. `d_invalidate` then breaks `getcwd` below it and detaches its mounts.

- A denied lookup no longer reaches the mount, because the kernel checks the directory first.
- If only the directory's own range is down, the entry still proves the name. The lookup succeeds, and the following `GETATTR` fails.
- If the entry is unreadable too, the reply is `EINTR`. A success with a later failure was rejected, because `mkdir` would report a false `EEXIST`. No test forces this branch.

## Shared mappings

`fuse_file_mmap` (`fs/fuse/file.c`, 6.1) returns `ENODEV` for any shared mapping of a handle with direct I/O, before any request. The mount must therefore choose at `open`, where it cannot know whether a mapping will follow.

| Option | Result |
|---|---|
| Keep direct I/O | No read-only shared mapping, which is what Python's `mmap` and Java's `FileChannel.map` ask for |
| Read-only handles use the page cache | `TestBufferedReadIsOneSnapshot` fails |
| Also set `O_DIRECT` on the caller's descriptor | Not built. The first read has its flags before the mount can act. |
| **Use the page cache, with one snapshot per call** | Passes |

Writable handles keep direct I/O, so writable mappings still need 6.6.

The price is paid by every `O_RDONLY` descriptor without `O_DIRECT` on such a kernel. `nereid bench read`, MB/s, on an idle 32-core machine with a recent kernel and this mode forced, three alternating runs:

| Read size | Direct | Buffered |
|---|---|---|
| 32 KiB | 452, 513, 503 | 169, 202, 214 |
| 4 MiB | 1,218, 1,333, 1,396 | 283, 642, 686 |

A tailing reader also keeps its subscription there. A larger readahead window was not tried.

The new test exposed stalls of 1 s: after a write and a truncation, the mount waited for the write's size to be applied, behind a lock that the next write held. A `SETATTR` already proves that.

## What else failed there

- `TestCallsFailWithoutMajority` hung. A new thread for reading callers' memory closed its copy of a descriptor on the mount, and in 6.1 `fuse_flush` takes the inode lock, which the write held. Only a process that uses its own mount has such a descriptor. The thread now keeps it, and ends after one task.
- Two tests of 1,500 rounds passed their timeout of 4 minutes with four clusters at once in the emulated guest. Alone they took 121 and 164 s. The guest now runs one test at a time, and trusts its TSC.
- `TestBufferedReadIsOneSnapshot` gave `EIO` after a sync of 29 s. The guest had used all its 6 GiB, because finished parallel tests kept their in-memory disks: the package's heap grew to 14 GB on the host. A guest of 12 GiB and a longer timeout only hid that, and were undone. A test cluster now frees its disks when it stops.
- With KVM, the guest printed nothing on a machine that was itself virtual. The script uses emulation.
