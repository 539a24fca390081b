# K4: io_uring calls at offset -1 on a registered file repeated one position

**Found by** a review of the mount.

**Cause.** `/proc` shows neither the inode nor the position of a registered file, so the check for such calls skipped it.

**Fix.** The entry is matched by its length and, for a write, its bytes. The second call at one offset gives `EOPNOTSUPP`, as on any descriptor.

**What remains.** A call whose entry has been reused, or whose caller is not inspectable, sends the request of a `pwrite`.

**Test.** `TestRingCallAtPositionOfRegisteredFileAdvancesOrFails`.
