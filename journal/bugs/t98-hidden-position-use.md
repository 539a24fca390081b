# T98: io_uring calls at offset -1 still reused a position

**Found by** an independent test of [K4's fix](k4-registered-file-position.md). Four writes all landed at offset 0.

**Cause.** The mount did not recognize the entry if the program had reused its vector, or if it selected a buffer and had no length. A completed write of the same buffer with an explicit offset also hid it.

**Fix** (`caller/position.go`). The first two kinds count if their file has the position of the request. A write whose position and bytes fit is no longer excused by an entry with an explicit offset, unless that is a later one of its ring. At first no such entry excused it, and an independent test showed that a retry with an explicit offset then failed too (`TestRingWriteWithOffsetSucceedsAfterEntryAtFilePosition`).

Next, the half of the ring before an entry counted as earlier. An independent test showed that this refused explicit offsets after half a ring of other calls. The mount now reads the ring's tail from its mapping (`caller/ringorder.go`).

A registered file has no position in `/proc`, and nothing orders two rings, so a completed entry still hid a write on the former, and failed one in the latter (T143). Each open file now records which entries have matched a write at which offset (`caller/ringhistory.go`), and an entry explains only one (`TestRingWriteToRegisteredFileIsNotHiddenByCompletedEntry`, `TestRingWriteWithOffsetSucceedsAfterEntryInOtherRing`).

**What remains.** A reused vector on a registered file. Its entry equals that of a write to a registered socket, and `fdinfo` lists those files only while the ring's lock is free. `TestRingWriteToRegisteredFileIsNotHiddenByReusedVector` is the expected failure. Each completed entry of any registered file with the same offset and bytes still hides one write on such a file, as the rings of an earlier test case did in 2 of 20 runs. The order is wrong for a program that does not fill its entries circularly.

**Cost.** While such an entry stays in the ring, another asynchronous call at that position can give `EOPNOTSUPP`.

**Tests.** `TestRingWriteWithOffsetSucceedsAfterDistantEntryAtFilePosition`, `TestRingWriteAtFilePositionIsNotHiddenByDistantEntry`, `TestRingWriteAtFilePositionIsNotHiddenByCompletedEntry`, `TestRingWriteAtFilePositionIsNotHiddenByReusedVector`. Only the tester's script has covered a selected buffer.

An independent test then showed a wrong order in a ring of up to 32 entries with `IORING_SETUP_SQE128`, whose mapping is one page either way. The used bytes of that page now give the length of an entry. `TestEntriesOfWrappedRingAreOrderedByItsTail` has those sizes; only the tester's script was seen to fail before.
