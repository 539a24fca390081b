# U7: a drop during an update failed `msync`, or lost a store

**Found by** an independent test. Two mounts stored to different bytes of the same pages, and a quarter of their `msync` calls gave `EIO`.

**Cause.** The trigger was the expiry of [U2](u2-expiry-on-a-healthy-mount.md). Any drop could then overlap an update in place. Its writeback had the former value of an updated byte, which is either a store or a byte that the notification has not reached. Only a retrieval after the notification tells which. But the notification can wait for the page lock that the drop holds, so the mount answered the writeback first, and the retrieval found no page (`errUndecidedStore`).

By reading, a notification that failed was worse. The copy had the new bytes and the page the former ones, which the next writeback committed as stores. That undid the other client's write without an error.

**Fix.** A drop interrupts the updates (`interruptUpdates`). No further notification starts, and the drop waits for the running ones and for the retrievals of answered writebacks, only on its own pages. The copy of an interrupted or failed update returns to the former bytes of the omitted runs, and the update is repeated. A failed notification no longer drops the page.

**Rejected.** A retrieval before the reply, with the decision after it. The notification that is in progress may or may not have been applied, and its result can wait for the next page read, which in turn needs the decision. A timeout for the drop's wait was written first. It is not needed, because that wait is only for page locks that the drop needs anyway.

**Tests.** `TestExpiryDuringAnUpdateLosesNoStore`, `TestFailedUpdateOfADirtyPageUndoesNoWrite`.

## A drop by the guard or the kernel

Those cannot wait for a late retrieval, so [a stop](t251-stop-fails-fsync.md) could still fail a sync. Every retrieval now precedes the reply to its writeback, which keeps the page in the cache. That is the rejected option, with the missing evidence: the retrieval counts only if no notification is running or the running one sleeps, and their count has not changed. The kernel then has exactly the earlier runs, and the bytes of the others are disregarded. This removed the late retrievals and `compareWriteback`.

**Cost.** A writeback waits for the notifications of its pages while those advance.

**What remains** (by reading). Before Linux 6.16 a writeback has a copy of its page, so it does not keep the page from an eviction or from the guard.

**Tests.** `TestDropByTheGuardKeepsAStoreThatRevertsAnUpdate`. `TestDropDuringAWritebackKeepsAStoreThatRevertsAnUpdate` is an expected failure on a kernel that permits its drop.
