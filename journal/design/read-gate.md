# How the read gate closes

**Problem.** Splices and asynchronous reads use the kernel's cached size and pages without a request. A mount that is cut off or stopped has to hold them back. The prototype used one fanotify mark on the filesystem, and closed the gate by removing its ignore mask.

That cannot work for a stopped mount (K15). `fanotify_mark` needs a path, and checks the read permission on it, which with `default_permissions` and zero timeouts is a GETATTR that nobody answers.

| Option | Verdict |
|---|---|
| The guard keeps a descriptor of a hidden inode with an endless attribute timeout | Any descriptor keeps the superblock, so `umount` would no longer end the mount. |
| Ignore masks on inodes, removed by `FAN_MARK_FLUSH` | The first read of every file costs an event, an OPEN, a GETATTR and a RELEASE. |
| Ignore masks on kernel mounts, removed by `FAN_MARK_FLUSH` (chosen) | Closing needs no path. Reopening costs one event for each kernel mount: 2 events in 100 reads through two of them (`TestGateClosesAndReopensForEveryKernelMount`). |

The first two were rejected by reasoning, and not built.

Since a needless closure is that cheap, the heartbeat can be strict. It is a timerfd that the mount sets every 20 ms and the guard reads, so an idle guard never wakes. The gate needs no `Open`: the first event that finds the caches current restores its mark.

**Costs.**

- Reading an event opens its file. A FIFO needs `O_NONBLOCK` for that. With that flag, a file with an `F_SETLEASE` write lease cannot be opened, and the kernel then denies the read with `EPERM` (T91).
- By reasoning, a waiting event pins the marks that it has seen. An event that is generated inside the `fanotify_mark` call that reopens the gate, and is still waiting at the next closure, would keep that mark alive until it is answered.
- When a killed mount's guard exits, the kernel permits every call. A guard that stayed would turn `ENOTCONN` into `EPERM`, because no event could open its file.

**Write leases (T91).** No option ends this cheaply, and the mount is not told of a lease.

| Option | Verdict |
|---|---|
| An event that opens no file | On Linux 7.3, `fanotify_init` gives `EINVAL` for a permission group with `O_PATH`, with access mode 3, and with `FAN_REPORT_FID` or `FAN_REPORT_DFID_NAME`. |
| Open without `O_NONBLOCK` | The lease still breaks, and its blocked holder cannot release it for 45 s. FIFOs would hang. |
| An ignore mark on each leased inode | Its splices would be stale, which is worse than an error. |
| Reopen the gate from the heartbeat | It only shortens the exposure, reaches no bind mount, and its path would make `umount` fail with `EBUSY` at times. |
| Keep a second descriptor of each open file, so that `F_SETLEASE` gives `EAGAIN` | A complete refusal, but every first open would cost another open and a descriptor. |

Only the first was tried. The others were rejected by reasoning. The source of Linux 6.12 shows no further option: `create_fd` opens the file of every event, `leases_conflict` exempts no opener from a program's lease, and `check_conflicting_open` refuses a lease only beside another open file.
