# K15: a stopped, killed or exiting mount kept its cached pages

**Found by** a review of the failure model, which called this unpreventable, and by an independent test (H3).

**How it showed.** After SIGTERM or SIGKILL of a mount, its mappings and splices gave old bytes forever, and `sendfile`, AIO and `copy_file_range` reported the old end of the file. After SIGSTOP, mappings were stale until SIGCONT. SIGTERM also lost the stores that had not been written back.

**Cause.** The end of a FUSE connection drops no page, and nothing sent a notification before it. "Only the mount process can drop a page" was false: any process with the device can.

## Fix

The mount records each subscribed kernel inode in a memfd (`fs/mount/pageguard`): its node ID, the end of its supplied pages, and the expiry of its subscription. The guard inherits that and both devices.

| Event | What happens |
|---|---|
| SIGTERM, `umount`, `umount -f` | Page reads fail from now on. The mount flushes, drops the writable pages and waits for their commits, so each store is committed or has got `SIGBUS`. It then refuses all requests, drops the other pages, raises the sizes of the main inodes, and only then unmounts and ends its subscriptions. |
| Death | The guard resends the unanswered requests and fails them, drops the pages, raises the sizes and aborts. Before Linux 6.9 it cannot resend, and aborts first: 6.1 and 6.12 accept notifications after an abort, and 7.3 does not. |
| Stop | Once the mount's heartbeat is 50 ms overdue, the guard invalidates each inode whose subscription has expired. A file without stores starts early, by an estimate of the drop. |
| Freeze or kill of the control group | Under systemd, the guard runs in a scope of its own, and so sees a stop or a death. |

The sizes are raised after the drop, because the last page has zeros behind the end of the file. The abort comes from a goroutine that sends no notification, after at most 7 s (T26).

## A stopped mount with dirty pages

An invalidation holds the lock of a dirty page until its writeback is answered, which blocks the loads of that page, but leaves the later pages cached. A page that is being read blocks it too.

| Option | Verdict |
|---|---|
| One blocked invalidation for each such page (built first, now the fallback) | The guard answers nothing, so the mount gets ordinary writebacks when it resumes, and no store can be lost in a handover. An invalidation that sleeps is split into 64 parts, down to single pages. |
| The guard answers the writebacks, and logs them for the mount (chosen) | See below. |
| The guard sends SIGCONT | It undoes a debugger's or an operator's stop, and cannot thaw a control group. |

The first option, measured once each, on a machine with 32 busy cores, from SIGSTOP. The remote write returned after 1.3 to 1.6 s.

| Mapping | All pages dropped or blocked |
|---|---|
| 1 GiB, read-only | before the write returned |
| 512 dirty pages | 0.3 to 0.8 s after it |
| 2,048 dirty pages | 0.8 to 1.8 s after it |

No store was lost in any run, with up to 16,384 dirty pages. The time goes into creating threads, 1,300 to 2,500 per second there. A nice value of -20 and a higher `GOMAXPROCS` made no clear difference.

## The handover

While it flushes or invalidates, the guard reads the device of the mapping connection. It appends each request to a log in shared memory, and answers the writebacks (`fusedev/handover.go`). The mount serves the log in order, and waits for it before each request, after its own flushes and invalidations, and before an update.

- The writebacks that the mount had read can hold all background slots. Its workers read each header into a shared slot, so the guard answers those too. `FUSE_NOTIFY_RESEND` would deliver every request twice.
- The guard leaves the writebacks of recently updated pages to the mount, which must compare them with the cached page.
- It knows the page reads from the same slots, and invalidates around them instead of splitting down to single pages.
- It starts the writeback 0.75 s before the expiry, with `syncfs` on the mapping connection.

With 40,000 scattered dirty pages, the first version left 50,000 pages cached. The kernel had skipped the flush on the congested connection, each invalidation that waited for a writeback was split, and 2,700 threads starved the one that answers. Now the flush is repeated, and nothing is split while writebacks flow. In one run on a busy machine, all pages were gone 1.6 s after the stop, and the remote write returned after 2.4 s.

## The guard's own end, and `umount -f`

The mount replaces a guard that ends, and resumes one that is stopped. A second thread of the guard requests SIGCONT as its death signal, so a stopped guard also serves a mount that is killed.

`umount -f` aborts the main connection first, after which Linux 7.3 lets nobody change its pages or sizes. The guard then stays until the superblock is gone, and keeps the read gate closed. The price is `EPERM` instead of `ENOTCONN` for every read (T232).

## What remains

- **Dirty pages within the interval of a recent update** still take a thread each, and so do page reads on a kernel without mapping inodes. The guard could retrieve those pages itself, and log them too.
- **The mount and its guard are both stopped or killed,** as by `docker pause`. `TestMountAndGuardThatAreBothStoppedDropPages` is the expected failure. Left to try: a thread that sleeps in an `io_submit` of a pipe read and of invalidations, which any signal releases. An invalidation that blocks there would also block the freeze.

**Cost.** Programs that run from a mount get `SIGBUS` when it ends. An exit with dirty pages waits for their commits, in an outage for 27 s. The first and the last readable descriptor of a file each cost two writes to the memfd, and each renewal of a mapped file one.

**Tests.** `exit_test.go`, `stop_test.go`, `handover_test.go` and `guardrestart_test.go` in `fs/mount`, and the script `stopped_mount_stale_mapping`.

The scope has no automatic test, because it needs systemd as process 1. It was checked once with the packaged unit, without its dependencies, under systemd 252 in a Linux 6.12 guest: a load blocked after a freeze of the unit's control group, and gave `SIGBUS` after `systemctl kill` and after `systemctl stop`.

**A review refuted "the mount or its guard must run".** A thread can wait uninterruptibly for the mutex of a pipe that holds invalidations, in a `splice` to `/dev/fuse`. The mutex's holder sleeps interruptibly, so SIGSTOP, the freezer and SIGKILL all release the invalidations. A prototype did that for one clean page on Linux 7.3. It costs one blocked thread for each inode, and was not built. That case is therefore a known issue, not a limit.

**The fallback's bound under a task limit is lower than the number of threads suggests.** Each dirty page blocks one interval slot at each level of the split. With `pids.max` = 1024, 40 files with one dirty page each left 10 or 11 stale. Left to try: one budget for both kinds of slot.
