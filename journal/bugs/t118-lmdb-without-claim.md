# T118: LMDB on two mounts still lost commits

**Found by** an independent test with real programs. Jobs on two mounts repeatedly opened a database, committed and closed it. Six of seven runs lost keys, up to half of them.

**Cause.** [N24](n24-lmdb-two-mounts.md) assumed that one user always has LMDB's exclusive lock, whose downgrade claims the mapping. But B's exclusive lock can fail just before A closes. B then gets its shared lock before it has a mapping, and never locks again. A does the same at its next open, so nobody has a claim.

**Fix.** The first page read of such a descriptor claims the mapping, if its process has mapped the file for writing. Later lock calls on other mounts get `ENOLCK`. If another mapping took the claim between the lock and the fault, the fault fails: `fuse_file_mmap` sends no request, so nothing earlier can.

It applies only to a descriptor whose first lock is a shared one after a conflict of an exclusive one. The claim checks the locks that its owner holds at the fault: an independent test broke a version that checked that first lock, and one that forgot it at the next. Applying it to every shared lock was rejected: SQLite locks again and gets an error there, and programs that store to different bytes under a shared lock are correct on several mounts.

**Cost.** One inspection and one transaction at that first fault, not timed. A descriptor with that sequence and a read-only mapping is inspected at each page read. An uninspectable one is presumed to map for writing.

**Replaced** by the rule of [T221](t221-cached-page-hides-mapping.md), which inspects nothing and refuses LMDB at its lock.

**Test.** `TestFirstFaultAfterASharedLockClaimsTheMapping`, which fails without the fix.
