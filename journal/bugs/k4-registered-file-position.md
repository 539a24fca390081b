# K4: io_uring calls at offset -1 on a registered file repeated one position

**Found by** a review of the mount.

**Cause.** `/proc` shows neither the inode nor the position of a registered file, so the check for such calls skipped it.

**Fix.** The entry is matched by its length and, for a write, its bytes. A read counts only if its thread is a worker of the ring or in `io_uring_enter`: an independent test showed that the entry of a registered pipe otherwise failed AIO reads. The second call at one offset gives `EOPNOTSUPP`, as on any descriptor.

**What remains.** The entry of another registered file can still fail a ring read of that length whose own entry has been reused. A call whose entry has been reused, or whose caller is not inspectable, sends the request of a `pwrite`.

**Test.** `TestRingCallAtPositionOfRegisteredFileAdvancesOrFails`.
