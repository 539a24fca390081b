# T85: an uninspectable caller's copy was refused although nothing was mapped

**Fixed** by the [mapping inode](../design/mapping-inode.md). The rest describes the design before it.

**Found by** an independent test of the last fix of [N21](n21-copy-range-loses-stores.md), which caused it.

**Cause.** The mount learns of no mapping or unmapping by such a caller, so it takes any page of a file that is open with `O_RDWR` for one that may be dirty. It must then leave the copy to `WRITE` requests, and it refused one that needs several.

**Fix** (`uninspectedcopy.go`). The first request is checked against the source and stored. The second fails, and `splice_direct_to_actor` returns the length of the first, which is an atomic short count.

| Option | Verdict |
|---|---|
| The ordinary reply for a file that has had no writeback | Not built. It could lose the first store. |
| Shorten the first request to a page boundary | Not built. A `write` that is mistaken for it would be split. |
| A count of 0 for the second request | Not built. A `write` that is mistaken for it would seem to succeed. |
| `EINTR` for the second request | Chosen. A `write` gets it only if a signal has ended the copy in between, or if it races with the copy on the same descriptor and offset. |

An independent test found that a store to a mapping of the source made the first request pass as a `write`, so that the copy mixed versions. A source that may be dirty now counts as changed (`TestUninspectableCopyOfDirtySourceTakesOneCommit`).

**What remains.** `EINVAL` if the copied bytes change during the call. The request can then mix versions, and the mount cannot replace its data, because it may be a `write`.

**Cost.** Such a copy moves 64 KiB in each call, and reads its source three times. That was not timed.

**Tests.** `TestLongUninspectableCopyIntoMappedPageIsAtomicInEachCall`, `TestUninspectableWriteContinuesShortCopy`. `TestUninspectableCopyOfChangingSourceSucceeds` is the expected failure.
