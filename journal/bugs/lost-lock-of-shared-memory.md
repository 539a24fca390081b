# LMDB kept committing after its mount had lost its lock

**Found by** listing the sequences in which [T221](t221-cached-page-hides-mapping.md)'s claim ends while its user runs. A process had
a database open on a mount that was cut off for 17 s, and another mount then opened it. After the partition, both committed:
97 of 200 commits were lost without an error, and 99 with version 3.

**Cause.** A lost lock fences writes and lock calls on its own file. LMDB makes neither: it commits to another file, under a mutex in its mapping.

**Fix** (`internal/fs/sharedmemory.go`). The first user's conversion of its exclusive lock is an attachment too. Each attempt of a
page read checks the session of the file's attachments, and the replacement of a session drops their pages. The check fails the
page reads of every process, because any of them could cache the page for the former holder.

**Cost.** LMDB gets `SIGBUS` after its mount has lost its session, even if no other mount has opened the database. SQLite locks again, and gets `EIO` there.

**What remains.** A write transaction that has begun before the mount drops the pages can still commit, over another mount's
commits. Only a fence on every file of the process would prevent that. It was not built: each of its writes would have to
commit on condition of another inode's pin, and the loss of any such lock would fail a job's unrelated output. It is in the failure model,
because every acknowledged write is still applied in order. It was reasoned, and not reproduced.

**Tests.** `TestLostSharedLockFailsFaultsOfItsSharedMemory`, `TestLostAttachmentDropsAndRefusesPagesUntilItsFileIsClosed`.
