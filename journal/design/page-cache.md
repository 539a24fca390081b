# Mappings and the page cache

The [mapping inode](mapping-inode.md) and the [size cache](size-cache.md) have replaced the kernel side of this design.

## Problem

Direct I/O keeps `read` fresh, but mappings, programs and `sendfile` use the page cache. They,
`copy_file_range`, AIO and io_uring also stop at the cached size, without any request.

The first version watched a file from its first page read, and dropped the pages about two round trips
after a change. Audits then found stale mappings, short `sendfile`s, zeros in 34 of 66 copies between
mounts, dirty pages that overwrote acknowledged writes, and SQLite's WAL mode losing half its commits.
It had rejected page copies as helping only "programs that would still have no coherent memory", which
overlooked the other client's plain `write`.

## Who waits for whom

All by reasoning, except where a figure is given.

| Option | Verdict |
|---|---|
| Drop the pages in the recall of the read lease, before the commit | Not built. An invalidation waits for page reads, which would wait for a lease, which waits for the write. A dirty page needs a commit of its own inside the recall. |
| Commit, and then wait for the subscribers | Chosen. Page reads never wait, and one invalidation suffices. A mapping can lag a `read` while the write has not returned, which the Visible promise allows. |
| Subscriptions that end with the leader's lease | Only for the first second. Every transfer or split would drop the pages of every mount. |
| A key per subscriber, which a new leader reads during its first 1.7 s | Chosen. Without names, a new leader would have to outwait everybody. |
| 4 s for every registered subscription | Built first. A dead mount may stall others for only 2 s, so a file that has changed within a minute now gets 1.7 s. The longest call in a soak with a killed mount took 1.68 s. |
| 4 s for idle files only | Built second, and it broke the same limit: 3.5 s in `TestDeadSubscriberDelaysOneWrite`. Every subscription now lasts 1.7 s. An idle one is renewed every 0.5 s instead of 1.5 s, and outlasts an outage of 1.03 s instead of 2.1 s. |
| A long expiry per file, and a short one per client and range | Not built. It would shrink the renewals, but not their number. |

A writeback cannot always wait for other caches: two mounts with dirty pages would each wait for a refresh
that waits for its own writeback. It stops waiting once a local refresh has lasted 2 ms, and `fsync` and
`close` wait instead. That brings back the `FSYNC` request.

## Tailing readers

Any readable descriptor can call `sendfile` unannounced, so it seemed that every append must wait for every
tailer. But a cached size that is too high is harmless, because it leads to a request. After four growths, a
node without pages or writers gets the size 2^62 and unsubscribes. The same step disables the size on a
cut-off mount. A node with a writer cannot do this, since the kernel derives an append's position from it.

## Zeros

The kernel zero-fills the page in which a file ends, and shows those zeros once the cached size passes the
end. It lowers the size after a short read only if nothing has touched the attributes meanwhile. A local
append raises the size from an outdated one. So each raise first drops that page, and a short read first
lowers the size. `TestCopyOfChangingFileHasNoUnwrittenBytes` makes 200 copies per run:

| State | Failed runs |
|---|---|
| Those rules, and waits for the mount's own stat and for the splicing thread | 11 of 30 |
| No page read exposes more than a size that is being set | 14 of 60 |
| Notifications sent from an ordinary thread | 0 of 60 |

I guessed at scheduling twice before I traced it. Lowering the size zeroes the rest of the last page in
place, even in a pipe. The invalidation that should have preceded that did nothing, because the thread that
calls the mount has closed the FUSE descriptor. The gain of the first row's waits by themselves is unmeasured.

The random test then found, at seed 80, that a growing truncation left the record of a lowered size behind.

## Dirty pages

A writeback is compared with a copy of the page as it was supplied. A hash would be smaller, but cannot tell
which bytes changed once another client has changed the page too. Random data has a run of changes per 256
bytes, so above 16 runs the client merges them into the current bytes and commits on the file's version.
After three conflicts it commits the runs themselves.

An invalidation writes each dirty page in a commit of its own: `msync` of 32 MiB once took 24 s that way.
The mount calls `sync_file_range` first.

SQLite reads its shared index without a lock, so writing back at each unlock cannot make WAL mode safe.
The lock table instead names the one writable mapping whose users may hold record locks.

## Cost

`scripts/bench-page-cache.sh`: three nodes and eight mounts on an idle 32-core machine, 1c9d52f and 5e10379
in three alternating runs. Six readers on other mounts poll every millisecond. Records have 200 bytes.

| | Before | After |
|---|---|---|
| 1 appender, no reader, appends/s | 664, 701, 765 | 709, 705, 672 |
| with `read` | 526, 621, 627 | 642, 621, 544 |
| with `fstat` and `read` | 589, 611, 638 | 643, 643, 577 |
| with `sendfile` | 623, 736, 705; every copy wrong | 367, 394, 331 |
| 16 appenders on two mounts, no reader | 7,303, 7,379, 7,941 | 8,427, 9,111, 7,653 |
| with `read` | 7,447, 7,529, 7,576 | 8,615, 8,407, 7,361 |
| with `fstat` and `read` | 7,239, 7,519, 7,451 | 8,521, 8,136, 7,540 |
| with one `read`er on each appenders' mount | 7,421, 8,053, 8,183 | 6,397, 6,839, 6,164 |
| with `sendfile` | 7,725, 8,962, 8,609; every copy wrong | 4,820, 4,519, 4,294 |
| `open` and `close`, µs | 138, 132, 121 | 171, 155, 162 |
| Small files/s | 2,840, 3,001, 2,665 | 2,777, 3,041, 2,725 |
| `open`, then touch 32 mapped MiB, ms | 31.9, 30.0, 30.6 | 0.30, 0.26, 0.29 |
| `msync` of 32 MiB of random bytes, s | 0.060, 0.047, 0.050 | 0.271, 0.228, 0.276 |

A reader that shares its kernel inode with an appender stays subscribed, and costs a fifth. A separate
inode would silence its inotify watch. The merges of one file run one at a time, which I take to be the cost of `msync`.

`go test ./internal/fs -run - -bench MappedLibraries -benchtime 1x -subscribers 2000`, once, on the same
machine. 2,000 clients hold 50 files of one range. They share a process with the three nodes and have no
kernel, so anything about real mounts is an extrapolation.

| | Requests/s | Cores, nodes and clients |
|---|---|---|
| No file open | 1,986 | 1.1 |
| 50 idle files | 6,334 | 3.7 |
| One of them just written | 10,382 | 3.7 |

A write to one took 164 ms. No subscription expired in these phases. While the 100,000 were opened and
registered, there were 21,884 expiries, each of which would drop a file's pages once. I did not find out why;
an unregistered subscription tolerates a delay of only about 0.25 s.

That table had idle renewals every 1.5 s, which added 2.2 requests/s for each client. With 0.5 s, one run of
200 clients added 3.4 each, and none expired. The run with 2,000 has not been repeated.

## What the kernel does not allow

Linux 6.12.124, and for splices upstream commit 637315cb. The source of 7.3 was not at hand.

| Limit | Source |
|---|---|
| A stopped or dead mount leaves its pages in use | `filemap_fault` and `filemap_splice_read` (mm/filemap.c) use a cached page without calling the filesystem. Pages have no timeout. |
| A cut-off mount with an appender keeps its size | `fuse_direct_write_iter` (fs/fuse/file.c) takes an append's offset from it, through `generic_write_checks`. `fuse_direct_IO` and `generic_copy_file_checks` (fs/read_write.c) stop at it. |
| A descheduled splice can see zeros | `filemap_splice_read` takes the page, and then reads the size, without a lock or a check that the page is still cached. `fuse_notify_store` (fs/fuse/notify.c) raises the size before it copies. The mount waits for the threads that it knows, but a cache hit sends no request. 6.1 and 6.12.124 splice from a handle with direct I/O without the page cache. |
| Each `mmap` drops the file's pages | `fuse_file_mmap` (fs/fuse/file.c), for any handle with direct I/O. Programs are opened without it. |

One limit is the mount's own. Where it cannot observe that the kernel has applied a reply, it presumes so
after 1 s, after 0.4 s once it is cut off, or after 10 ms if the cached size already matches.

A cut-off mount first inflated a size only after a call on itself had taken the inode lock. So it kept the old
size without `CAP_DAC_READ_SEARCH`, and also while a write that waited for the cluster held that lock
(`TestIsolatedMountReportsNoOutdatedEndOfFile`). It now needs no such call. An unprivileged mount may be
unable to lower the size at once afterwards, which is harmless.

## A new leader waits for a dead subscriber again

Strict soaks had writes of 2.0 to 3.0 s after one mount was killed or isolated, against the limit of 2 s. It was [fixed later](../bugs/k27-leader-change-restarts-wait.md).
A new leader does not know when a subscriber last renewed, so `inheritSubscribers` gives each one a whole 1.7 s. In virtual time,
a transfer or split 0.5, 0.9 and 1.3 s after the crash made an append take 2.2, 2.6 and 3.0 s. That the soaks had this cause is
inferred: each incident followed a node's fault by a few seconds, when leaders are being balanced.

Capping the writer's wait weakens Visible, and a shorter subscription does not outlast a failover. The remaining option is that the old
leader stops renewing before a planned transfer or split, and hands the remaining durations to its successor.
