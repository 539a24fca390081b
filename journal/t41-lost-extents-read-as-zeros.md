# T41: lost extents read as zeros

Found by an independent test of the operator's procedures. It is open.

**Symptom.** After `node recover` from a replica that had lost a table, a file kept its size and returned zeros. `fsck` lists it.

**Cause.** A missing extent is a hole. Only the header's count of covered bytes reveals the loss, and a read sees just a part of the extents.

**State.** No fix was attempted. The recovery would have to scan the extent maps of such a range before it serves, and fill every gap of a damaged file with an unreadable extent.

**Test.** `TestBytesOfALostExtentAreUnreadable` is an expected failure.
