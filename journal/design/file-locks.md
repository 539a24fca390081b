# File locks are one key per inode, and the pin is the fence

**Problem.** Locks must hold across clients, go away when their client dies, and stop a holder that was only paused
from writing after it has lost them. The fence is checked by every write of a lock holder, so it must not turn a
write into a transaction on two ranges. These choices were made by reasoning, not by measurement.

**Storage.** One key for each lock would need a condition on an interval of keys, which the store does not have. The
whole table is therefore one value, replaced on condition of its version. A waiter watches that key and does not poll.
The cost is that lock calls on one inode are serial and that the table has a
limit (8,192 intervals).

**Fence.**

1. A condition on the session's heartbeat key. It is in the system range, so every write would need a prepare.
2. A condition on the lock table's version. Another owner's unrelated lock would fail the write.
3. A condition on the session's pin, which is in the inode's group. Chosen.

Setting a lock first pins the inode. Cleanup of an ended session deletes the pin and the session's locks in one log
entry, so the old holder can write exactly until another can lock. The index of pins also finds the locks, and they
need no index of their own. The first lock on an inode costs one more commit, which needs the system range.

**Not built.** Deadlock detection (EDEADLK) needs a graph of waiters across all inodes and clients. Linux itself
detects no deadlock for OFD locks or `flock`.

## A late close and a reused owner ID

The owner ID of an `flock` or OFD lock is a hash of the address of `struct file`. RELEASE is a background
request (`fuse_file_put` in `fs/fuse/file.c`, 6.1.197), so behind queued asynchronous writes it arrives after the
kernel has reused that address. The close then released the lock of the new holder.

| Option | Verdict |
|---|---|
| The handle ID as the owner | Right for `flock`. An OFD request is identical to a POSIX one (`fuse_lk_fill`), whose owner spans handles. |
| Read the `fcntl` command from the caller | Fails for callers that cannot be inspected. |
| Record the intervals that each open file has locked, and at a close release only the others | Chosen. It serves both kinds, and changes no stored format. |

A lock on a directory stays local: `fuse_dir_operations` (`fs/fuse/dir.c`, 6.12.124) has neither `lock` nor `flock`.

## Queueing the waiters

Every change of the table woke every waiter, and each then read the table under the inode's semaphore, for which
the holder's unlock also waited. `TestRequestsGrowLinearlyWithLockWaiters` starts all waiters at once, and each holds
the lock for 5 ms. Requests per waiter, pins included, and the virtual time for all:

| Waiters | Clients | Before | Queued |
|---|---|---|---|
| 20 | 1 | 21, 0.15 s | 9, 0.14 s |
| 200 | 1 | 201, 8.97 s | 9, 1.38 s |
| 6 | 6 | 16, 0.04 s | 16, 0.04 s |
| 60 | 60 | 123, 0.41 s | 20, 0.42 s |
| 200 | 10 | 193, 1.45 s | 18, 1.39 s |

Virtual time charges nothing for a node's work, so it shows only the serialization within a client. Through two
mounts on a loaded machine, 200 waiters then took 0.9 s, and 2,000 took 10.9 s.

| Option | Verdict |
|---|---|
| Waiters in the table, and the releaser grants the lock | Not built. Each change rewrites all waiters, so the bytes stay quadratic, and a grant to a dead waiter blocks the lock for 15 s. |
| A queue within each client only | Leaves 2,000 mounts with one waiter each as they were. |
| That, and one key for each client's first waiter, which watches a predecessor's key | Chosen. The queue is only a hint, so no fault in it can grant a wrong lock. |

A waiter watches its third predecessor, not its first. It thus learns that it is near the head, where it polls every
second in case the head is dead. The others poll every 10 s. The release of a pin costs one more read, for the keys
that a dead waiter has left.

Only equal requests share a queue: behind a different one, a waiter could wait although its bytes are free. For the
same reason an owner with a lock bypasses the queue. Those, and waiters for distinct intervals, still wake at each change.
