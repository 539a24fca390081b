# T98: io_uring calls at offset -1 still reused a position

**Found by** an independent test of [K4's fix](k4-registered-file-position.md). Four writes all landed at offset 0.

**Cause.** The mount did not recognize the entry if the program had reused its vector, or if it selected a buffer and had no length. A completed write of the same buffer with an explicit offset also hid it.

**Fix** (`caller/position.go`). The first two kinds count if their file has the position of the request. A write whose position and bytes fit is no longer excused by an entry with an explicit offset in the half of the ring before it. At first no such entry excused it, and an independent test showed that a retry with an explicit offset then failed too (`TestRingWriteWithOffsetSucceedsAfterEntryAtFilePosition`).

**What remains.** The same cases on a registered file, whose position `/proc` does not show. That order is a guess, because the mount does not read the ring's tail: `TestRingWriteAtFilePositionIsNotHiddenByDistantEntry` is the expected failure. `SqTail` in the ring's `fdinfo` is the next thing to try.

**Cost.** While such an entry stays in the ring, another asynchronous call at that position can give `EOPNOTSUPP`.

**Tests.** `TestRingWriteAtFilePositionIsNotHiddenByCompletedEntry`, `TestRingWriteAtFilePositionIsNotHiddenByReusedVector`. Only the tester's script has covered a selected buffer.
