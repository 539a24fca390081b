# T521: a lock was released while its holder's change of another file could still commit

**Found by** reading, after [T402](t402-unlock-precedes-stores.md). A test then showed it: a process locked one file, and was killed while it wrote another, whose range had no majority. Another client got the lock at once, although the write's outcome was unknown. The test does not force that commit to arrive late, and no overwritten write was seen.

**Cause.** A change that ends by a kill or a timeout is settled in the background. Only the client's later calls on that inode waited for it, which covers a lock on the same file.

**Fix** (`RetainLocksUntilSettled`). When a changing request or a writeback ends with such a commit, each inode on which the mount holds a lock records it. A change of those locks then waits for the outcome, as if the commit were on the locked inode. A killed holder still exits at once, and its release stays scheduled. A delegated write needs no wait, because the next holder's first call on the file revokes the delegation.

An abandoned `copy_file_range` refreshed the caches of its source instead of its destination. That was found by reading, and has no test. Neither has the truncation by a `CREATE` that finds its name taken, which the first version missed, as an independent review found.

**Rejected by reasoning.** `DelayUnlocks` waits in the caller, so a killed holder would stay for the whole outage. A wait for every unsettled request would let a pin in one unavailable range block all unlocks.

**Cost.** Nothing tells which lock guards a change. So every lock that the mount holds at the failure stays until that range is available, and an unlock gives `EIO` after its timeout. New lock requests on those files wait too, although their own range is available. Left to try: record the owners instead of the inode. Locks on files that had none are not affected.

**What remains.** The end of the session releases a lock without the mount.

**Test.** `TestLockOnAnotherFileOutlastsAbandonedWrite` fails without the fix.
