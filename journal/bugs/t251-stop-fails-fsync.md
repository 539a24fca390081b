# T251: a stop of the mount during an update failed `fsync`

**Found by** an independent test of the fix of [U7](u7-drop-during-an-update.md). Two mounts stored to alternate elements of one file, and one was stopped for 2.5 s. About one stop in ten gave `EIO`. No store was lost.

**Cause.** The guard of a stopped mount drops its pages, and cannot wait for their updates. After the resumption, the notification waited for the lock that the guard held, so the writeback was answered before its retrieval, which found no page.

**Fix** (`compareWriteback`). Most such writebacks need no retrieval. A byte with its former value is no store if the kernel has yet to get its run. That is known for the runs after the running notification, and for that one too once `/proc` shows its thread sleeping in the call. The script gave 3 errors in 90 s before and none afterwards, also with alternate bytes.

**Rejected.** Cancelling a blocked notification and repeating its update would let every retrieval precede its reply, and so remove the error entirely. But a program's own store to a page under writeback also blocks a notification, so a busy page could starve its update. That was not built.

**What remained** was a store to the same bytes as the other mount. [Its fix](u7-drop-during-an-update.md#a-drop-by-the-guard-or-the-kernel) has replaced `compareWriteback`.

**Test.** `TestDropByTheGuardDuringAnUpdateFailsNoSync`.
