# T45: an earlier store undid `futimens` and a transaction

**Found by** an independent test of the mount, also at e840ad4. The writeback replaced a time that had been set since the store, and put the store into a file that a transaction had emptied.

**Cause.** The kernel writes no dirty page back before a `SETATTR` of the times, or before an ioctl.

**Fix.** The mount does, for an explicit modification time and for a commit.

**Cost.** Both drop the pages of a file that is open with `O_RDWR`.

**Test.** `TestEarlierStoreUndoesNoLaterCall`.
