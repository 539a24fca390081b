# T26: a killed mount never exited, and its callers hung

**Found by** an independent test of the fixes, once, with the code of e840ad4.

**Cause.** A notification is a `write` to `/dev/fuse`. In `fuse_reverse_inval_inode` and `fuse_notify_store` it waits, uninterruptibly, for the lock or the writeback of a page. After `SIGKILL` nobody answers that page's request. The thread keeps the device open, so `fuse_dev_release` never aborts the connection.

| Option | Verdict |
|---|---|
| Notify through a cloned device, on a thread with its own descriptors | Not built. The release of the other device ends only the requests that were read. The invalidation then queues the writeback of the next dirty page. |
| The kernel's request timeout | Not built. It would abort the mount during every long wait for a lock. |
| Another process aborts the connection | Chosen. |

**Fix.** `nereid mount` starts itself again as `fuse-abort-guard`, with the connection's `abort` file of fusectl, which it mounts privately if necessary. The guard gets `PR_SET_PDEATHSIG` when the thread that started it dies. The end of a pipe would not do, because the blocked thread keeps every descriptor open.

**What remains.** A kill of both processes at once, as of a whole cgroup, and a mount that can neither find nor mount fusectl. `fuse_abort_conn` has four callers: a write to fusectl and `umount -f`, which need a living process, and the last release of the device and of the superblock, which the blocked thread and its callers prevent. A cloned device would free only the notifications that wait for a request that has been read.

Linux 7.3 ends an invalidation on SIGKILL, as its stack traces show, and the guard now blocks far fewer. No way was found to make the kernel write to `abort` for two dead processes: that file supports neither `splice` nor AIO.

**Cost.** One idle process for each mount.

**Test.** `TestMountThatIsKilledInAnInvalidationExits`. `TestMountWithoutGuardExits` is the expected failure.
