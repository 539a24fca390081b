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
| One blocked invalidation for each such page (chosen) | The guard answers nothing, so the mount gets ordinary writebacks when it resumes, and no store can be lost in a handover. An invalidation that sleeps is split into 64 parts, down to single pages. |
| The guard answers the writebacks, and logs them for the mount | Not built. A prototype dropped 63,744 pages with 2,048 dirty ones in 0.11 s, without the handover. |
| The guard sends SIGCONT | It undoes a debugger's or an operator's stop, and cannot thaw a control group. |

Measured once each, on a machine with 32 busy cores, from SIGSTOP. The remote write returned after 1.3 to 1.6 s.

| Mapping | All pages dropped or blocked |
|---|---|
| 1 GiB, read-only | before the write returned |
| 512 dirty pages | 0.3 to 0.8 s after it |
| 2,048 dirty pages | 0.8 to 1.8 s after it |

No store was lost in any run, with up to 16,384 dirty pages. The time goes into creating threads, 1,300 to 2,500 per second there. A nice value of -20 and a higher `GOMAXPROCS` made no clear difference.

## What remains

- **More than about a hundred pages that are dirty or being read** are blocked late, and those beyond 2,048 not at all. A limit of 8,192 was tried first, but three such guards would exhaust the default `kernel.pid_max`. The fix is the second option. It needs:
  - The headers of the requests that the mount has read, because their writebacks can hold all background slots. A `readv` of the header into shared memory gives them without `FUSE_NOTIFY_RESEND` and its duplicates.
  - A barrier in the mount, which registers the logged writebacks before it serves a request, and after each own flush or invalidation. Otherwise it discards or replaces the copy of a page before it has compared the writeback with it.
  - A longer expiry margin, because each dirty page costs a round trip.
- **`umount -f` of a live mount on Linux 7.3** aborts the main connection first, after which its pages and sizes cannot be changed. Mappings are dropped, but splices and the end of a file stay stale. A guard that stayed until the last descriptor is closed could keep the read gate closed, at the price of `EPERM` for every read.
- **The mount and its guard are both stopped or killed,** as by `docker pause`. No code of theirs runs then, so this is in the failure model.

**Cost.** Programs that run from a mount get `SIGBUS` when it ends. An exit with dirty pages waits for their commits, in an outage for 27 s. The first and the last readable descriptor of a file each cost two writes to the memfd, and each renewal of a mapped file one.

**Tests.** `exit_test.go` and `stop_test.go` in `fs/mount`, and the script `stopped_mount_stale_mapping`, which with `DIRTY_PAGE_COUNT=8192` is the expected failure.

The scope has no automatic test, because it needs systemd as process 1. It was checked once with the packaged unit, without its dependencies, under systemd 252 in a Linux 6.12 guest: a load blocked after a freeze of the unit's control group, and gave `SIGBUS` after `systemctl kill` and after `systemctl stop`.

**A review refuted "the mount or its guard must run".** A thread can wait uninterruptibly for the mutex of a pipe that holds invalidations, in a `splice` to `/dev/fuse`. The mutex's holder sleeps interruptibly, so SIGSTOP, the freezer and SIGKILL all release the invalidations. A prototype did that for one clean page on Linux 7.3. It costs one blocked thread for each inode, and was not built. That case is therefore a known issue, not a limit.

**The bound under a task limit is lower than the number of threads suggests.** Each dirty page blocks one interval slot at each level of the split. With `pids.max` = 1024, 40 files with one dirty page each left 10 or 11 stale. Left to try: one budget for both kinds of slot.
