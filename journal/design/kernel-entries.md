# Entries cached in the kernel

With zero timeouts, each directory of a path costs a GETATTR and a LOOKUP. `import numpy` from a directory at depth 3 sent 2,642 LOOKUP and 3,287 GETATTR requests for 95 files.

## The premise

The design needs a GETATTR of a directory before each use of a cached entry in it, in the same call. It was checked in `fs/namei.c` and `fs/fuse/dir.c` of Linux 6.1.197 and 6.12.124. For newer kernels, only `fuse_dentry_revalidate` and `lookup_inode_permission_may_exec` were read, and the tests ran on 7.3.

| User of a cached entry | Result |
|---|---|
| A component of a path, `open`, `unlink`, `rmdir`, the source of `rename` or `link` | `link_path_walk` calls `may_lookup` before each name, also the last. `fuse_permission` then sends GETATTR, for root too, and leaves RCU mode. |
| `O_EXCL`, `mkdir`, the target of `link` or `rename`, a call repeated after `ESTALE` | They ignore the timeout (`LOOKUP_EXCL`, `LOOKUP_RENAME_TARGET`, `LOOKUP_REVAL`). |
| `lookup_one` and its variants, for nfsd and overlayfs | `lookup_one_common` checks the permission first. |
| The fast permission check of the newest kernels | It needs `IOP_FASTPERM_MAY_EXEC`. The tests below would fail if FUSE set that. |
| `ovl_revalidate_real` | **The premise is false**: for a merged directory, only the top layer's permission is checked. overlayfs can notice the replacement of a directory in a lower layer one timeout later. It already caches listings and absent names without a bound, and leaves such changes undefined. |

## Counterexamples to the first five rules

| Rule as proposed | Counterexample | Now |
|---|---|---|
| A lease on the entry covers a grant | `chmod` and the sticky bit use the owner from the last LOOKUP. After a remote `chown`, the new owner's `chmod` failed. | A grant also needs the child's mode and owner to equal those in the kernel. |
| Files get grants | The LOOKUP of a file corrects its cached size, and gives an appender its own node. No GETATTR can replace a node. | Only directories get grants. A file's entry is rarely used twice within a timeout. |
| Absent names get grants | Their LOOKUP is never a revalidation, and each local create would have to end a grant. | None. |
| The thread's next request ends the pending state | `readlink`, `O_PATH` and a mount point send none. The thread may sleep, spin or exit, and its directory would be blocked for good. | `/proc` also proves it: the thread is gone, is blocked outside `fuse_dentry_revalidate`, or has used three ticks. So only a LOOKUP that was seen in that function gets a grant. |
| A local rename moves the grant | The timeout belongs to the dentry. A queued revalidation of the old name applies it under any later name, and `d_splice_alias` moves entries too. | A reply that can move an entry waits for its grant, and that node gets no more. |
| The grant ends on `CLOCK_MONOTONIC_COARSE` | That clock follows jiffies, and can lag by a whole pause of a virtual processor. | `times(2)` returns the jiffies themselves. |
| The victim of `rmdir` is the thread's last lookup | There may be none. A directory that another mount had moved meanwhile stayed dead in the kernel. | The later of that lookup and the name's last grant. Failed lookups are recorded too, or a rename onto a vacated name gives `ESTALE`. |

`pathWalks` needed a step for an entry without a LOOKUP. `formerParents` is consumed by the next GETATTR of any directory, and `hasAppenders` concerns only files, so neither changed. The mount's own calls get the root's GETATTR without a check, so `attemptMove` makes it, and the mount's own rename of a file refuses a source that it has not looked up.

No callback from the lease cache is needed: each GETATTR compares at most 16 grants with the leases, which also covers this mount's own commits under other nodes.

Each of five protections was removed in turn (the check in GETATTR, the owner, the wait before a rename, the victim, failed lookups), and a test in `entrygrant_test.go` failed each time.

## Costs

After a change of a cached entry, the calls through its parent wait for up to 30 ms, at most once per second. A caller that gets no processor between a reply and its use delays them as long. The timeout is 10 ms instead of the proposed 20, to shorten that wait. A directory needs 16 lookups without a local change in it, so `rm -r` and a temporary directory that is filled and renamed normally do not wait.

## Measurements

Before and after this change and those of [small-file-reads.md](small-file-reads.md). Only the grants change the FUSE requests. The times are medians of five alternating runs at a load average above 100, so they show little. MooseFS has its default caches, which can be stale for a second.

| Case | GETATTR | LOOKUP | Before | After | MooseFS |
|---|---|---|---|---|---|
| `import numpy` (1.24), repeated | 3,286 | 2,642 to 812 | 1.18 s | 1.21 s | 0.48 s |
| `git status` of this repository | 12,495 | 9,813 to 4,400 | 1.10 s | 1.23 s | 0.41 s |
| `du` of numpy | 3,654 | 1,753, unchanged | 0.79 s | 0.76 s | 0.10 s |
| `bench stat`; the counts include its creates | 67,395 | 51,339 to 19,511 | 17,000/s | 18,600/s | |

- Two other comparisons of `bench stat` gave 1.27 and 1.28 times. **On an idle machine it did not move** with the grants alone (22,800/s, then 21,500 to 25,500), and `ls -l` of 5,000 files went from 1.41 s to 1.03 to 1.26 s. The cause was not found. A trace on the loaded machine had about 30% of a worker's time in the writes of replies, 9% in round trips, 1% in granting, and 6% in waits for mutexes, mostly that of the lease cache. The check of 16 grants takes that mutex 64 times. The next step is a count of LOOKUP requests and a trace on the idle machine.
- **MooseFS is not reached.** Each directory of each path still costs a GETATTR, and only cached attributes, which are stale after a pause, would remove it. `du` uses descriptors and looks each name up once, so no grant helps it.
- For 5 s after a change of a directory, each `stat` through it inspected its caller's path instead of taking a lease. One attempt at a lease after 64 inspections took that from 16% to 6% of the mount's CPU time in `ls -l`, and the total from 6.0 to 5.3 s.
- Four readers made 80,190 calls during 222 exchanges of their directories and 38 `SIGSTOP` pauses of their mount, with no stale answer and no error.

## Why `bench stat` did not move

**The target of 1.8 is still missed.** A trace of one mount had 1.4 s of waits for mutexes, and for a thread after them, in about 4 s of its callers' time. A goroutine that an unlock wakes is queued behind a worker that then blocks in `read`.

| Change | Result |
|---|---|
| Shared locks for the lease cache and the node table (c581e53) | **Worse**: 0.90 times the release on the idle machine. A prefetch stores 300 entries, and each put all readers to sleep. |
| Both answer repeated reads from a direct-mapped array without a lock. Kept. | Eight alternating runs on a loaded machine, as ratios to the release: 1.06 to 1.25 for first stats, and 1.21 to 1.60 for repeated ones. |
| Two idle readers instead of four | No gain under load. |
| Idle readers poll for 100 µs | Between 0.4 and 1.3 times, under load. Not measured on an idle machine, where it has the most to gain. |

A `stat` at depth 3 is still five requests, against seven. Repeated stats reached 39,000/s, at about 65 µs of CPU time for each request. Wakeups, context switches and the spinning for their locks were a third of the mounts' time, and two thirds of the callers'. The first three stats in a directory take 11 ms of the 100 that its 100 files take.

**Linux 6.18.** Its source was not available. `fs/fuse/dir.c` at 006ff7498fe8, which precedes it, and the later patches that add the entry epoch and the expiry tree all keep the LOOKUP in `fuse_dentry_revalidate`, and apply its timeout there. Grants should therefore work. `bench stat` confirms that on a machine if it sends about 19,400 LOOKUP requests instead of 51,000.
