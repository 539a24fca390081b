# U5: a process that had lost its POSIX lock overwrote the next holder's file

**Found by** an independent test of 83 combinations of lock, change and descriptor. After a session had expired, the `COMMIT` ioctl of a second descriptor, a staged `fallocate`, `open(O_TRUNC)` and `truncate` succeeded.

**Cause.** The fence belonged to a descriptor, which inherited it only in `WRITE` and in a `SETATTR` with a handle. A commit names no lock owner, and a change by path has no descriptor. A review of all requests that change an inode added `chmod`, `chown`, `utimes`, extended attributes, ACLs and the immutable flag, whose requests have no handle even if the call has a descriptor.

**Fix** (`internal/fs/fence.go`). The credentials of a request name its process. Every change of an inode through no `File` runs in `runFencedTransaction`, under that process's record locks and its locks on shared memory. A transaction commits under the locks of the processes that allocate in it or commit it.

The new test showed a second bug: a `close` before the client had noticed the expiry left the process fenced until its next `close`.

**Not fenced.** `rename`, `link` and `unlink` change directories, which the lock does not cover.

**Cost.** A change of attributes by the holder of a lock also checks its pin. It was not timed. As for `fallocate`, an OFD lock counts for its whole process, and a caller outside the mount's PID namespace is fenced by any lost record lock.

**Tests.** `TestLostPosixLockFencesEveryChangeOfItsProcess` and `TestLostLockOfSharedMemoryFailsWritesToTheDatabase` fail at 30da106c. `TestLostLockFencesNoChangeOfAnotherProcess` bounds the fence.
