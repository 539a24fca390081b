# T41: lost extents read as zeros

Found by an independent test of the operator's procedures.

**Symptom.** After `node recover` from a replica that had lost a table, a file kept its size and returned zeros. `fsck` lists it.

**Cause.** A missing extent is a hole. Only the header's count of covered bytes reveals the loss, and a read sees just a part of the extents.

**Fix.** Before such a range serves, the recovery compares each header with its extents (`mvcc.RepairExtentMap`). If they differ, each gap becomes an extent with `wire.LostSourceID`, which no chunk has, so a read gives `EIO`. A lost table can also bring back a deleted extent or an older header. An extent that overlaps a later one, or exceeds the size of a later header, is deleted, and an older header is extended.

A gap can have 2^60 bytes, so nothing may visit its chunks. Such an extent is not released, copied or recoded, and `fsck` reports it without a read. Overwriting or truncating it makes the file whole again.

**Cost.** The real holes of a damaged file give `EIO` too. The recovery reads each extent of the range once more. A lost overwrite that leaves the counts unchanged shows the older bytes, like any lost write.

**Test.** `TestBytesOfALostExtentAreUnreadable` in `internal/cluster/lifecycle`. It replaces the expected failure of that name in `internal/fs/fsck`, which deleted a key through the client and ran no recovery.
