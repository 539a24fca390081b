# LMDB kept committing after its mount had lost its lock

**Found by** listing the sequences in which [T221](t221-cached-page-hides-mapping.md)'s claim ends while its user runs. A process had
a database open on a mount that was cut off for 17 s, and another mount then opened it. After the partition, both committed:
97 of 200 commits were lost without an error, and 99 with version 3.

**Cause.** A lost lock fences writes and lock calls on its own file. LMDB makes neither: it commits to another file, under a mutex in its mapping.

**Fix** (`internal/fs/sharedmemory.go`). The first user's conversion of its exclusive lock is an attachment too. Each attempt of a
page read checks the session of the file's attachments, and the replacement of a session drops their pages. The check fails the
page reads of every process, because any of them could cache the page for the former holder.

**Cost.** LMDB gets `SIGBUS` after its mount has lost its session, even if no other mount has opened the database. SQLite locks again, and gets `EIO` there.

**Tests.** `TestLostSharedLockFailsFaultsOfItsSharedMemory`, `TestLostAttachmentDropsAndRefusesPagesUntilItsFileIsClosed`.

## A transaction that had already begun

That fix left a transaction in progress, which was taken for a limit of LMDB. Both parts of that judgement were wrong. In a reproduction, a
process began a transaction, its mount was cut off for 20 s, another mount committed, and the first process then committed.

| Program | Before | After |
|---|---|---|
| LMDB | The other mount's commit was lost, and then `SIGBUS` | It survives, and `SIGBUS` |
| LMDB with `MDB_WRITEMAP` | The same | The same |
| SQLite's WAL mode | The other mount's commit was lost, and **both commits succeeded** | It survives, and "disk I/O error" |

**Fix** (`internal/fs/process_fence.go`). A record lock on shared memory fences every inode that its process has open with `O_RDWR`. The first
change of such an inode pins it, and marks the pin as dependent in the session's index. Each change then requires that pin. The removal of a
session deletes the dependent pins before it releases the locks of an inode with a claim.

**Cost.** Up to three commits and a read at the first change of each such inode after its open. Each `O_RDWR` open finds its process, with one
`tgkill` or a read of `/proc`. A dead mount's claims stay while the range of one of its dependent pins is unavailable. A job that loses such a
lock also gets `EIO` for its unrelated `O_RDWR` files, until it closes the database.

These were rejected by reasoning, and not built.

| Option | Why not |
|---|---|
| A condition on the pin of the lock file | It needs no order of removal, but each write becomes a transaction on two groups, without a delegation. |
| Release the claim after all other pins | It needs no mark, but thousands of pins or any unavailable range would delay it (K33). |
| Check the session on the client | A write can be in flight, or its mount paused, for longer than any timeout. |
| Fence every file of the process | The job could not write its error message. `O_WRONLY` files and those opened after the loss are therefore exempt. |
| Fence only the mapped files | SQLite does not map its log. |

**What remains.** A lock on a file that is not used as shared memory fences only that file. Nothing shows what else it protects.

**Tests.** Those of `internal/fs/process_fence_test.go`, and `TestLostLockOfSharedMemoryFailsWritesToTheDatabase`.
