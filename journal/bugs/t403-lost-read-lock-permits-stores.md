# T403: a process that had lost a read lock could store to a new mapping

**Found by** an independent test of the fix of [U5](u5-lost-lock-fence.md). A process lost a read lock that it had set through an `O_RDONLY` descriptor. Its writes then failed, but its stores through a new `O_RDWR` descriptor were committed.

**Cause.** A holder fenced the writebacks only if its own descriptor had `O_RDWR`, or it had a write lock.

**Fix** (`mayGuardStores`). A record lock also fences them while its process has opened the file with `O_RDWR`.

**Cost.** [N19](../../docs/known-issues.md) now includes such a process.

**Test.** `TestLostReadLockFencesTheWritebacksOfItsProcess`.
