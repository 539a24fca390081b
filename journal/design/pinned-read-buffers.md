# An error for a read whose buffer an expiry has dropped (N16)

**Removed.** This is the design of e18de27. It also gave `EIO` for the syncs of `TestConcurrentCallsLoseNoBytes`, which failed in 11 of 11 runs with faults.

**Problem.** An expiry must drop every page, also one that a direct read has pinned as its buffer. The mount stores the bytes of its own synchronous reads itself. Those of any other read [reached no file](spilled-page-copies.md), and no call failed.

**Decision.** The bytes are still lost, but the next `msync`, `fsync`, `close` or unlock gives `EIO`, so they are never confirmed. That needs two facts, in either order, since the file was last closed:

1. An expiry has dropped its pages, and it has had a dirty one. A pin dirties its page.
2. It may be the buffer of such a read.

| Read | Evidence |
|---|---|
| AIO, io_uring or overlayfs, from this mount | The buffer of the submission or the call overlaps the mapping. If the submission has been reused, every shared mapping of that process on this mount counts. |
| From another filesystem | A scan of `/proc` at the start of the drop or after it finds a process with the mapping and a readable descriptor there: with `O_DIRECT`, or of a FUSE file beside an AIO context or a ring. |

The order is free because a read pins its first page before it faults on the second, which waits for the whole outage. The drop does not wait for the scans, and the sync points do.

**Result.** An `O_DIRECT` read of a stopped FUSE daemon filled a mapping while the mount was stopped for 3 s. Before, the byte was lost and `msync` succeeded, in three of three runs. Now it gave `EIO` in all three.

| Rejected by reasoning | Why |
|---|---|
| An error for every file with a dirty page | SQLite and LMDB would fail after each outage, although their stores survive. |
| An error for every process with a ring | libuv always has one. |
| An error for every process with a descriptor of another FUSE filesystem | Containers on squashfuse or fuse-overlayfs have those. |
| Holding the dropped pages in pipes, to compare them later | They cannot be reclaimed, and count toward the job's memory limit for an unknown time. |
| `/proc/kpageflags` after the drop | A read can end before that check. |
| Storing the bytes of an AIO read, as for `read` | It would work if one submission matches. A ring's entry can be stale, so the error is needed anyway. |

**Costs.** A program with such reads gets one `EIO` for each expiry, also if no read was in progress. While the mount has a writable mapping, each asynchronous read also reads its caller's `maps`.

**What remains silent.** An uninspectable process; a synchronous read without `O_DIRECT` of another FUSE filesystem with direct I/O; and a descriptor or a mapping that exists at neither scan. A process that holds its `mmap_lock` for over 2 s is reported at a later sync point.
