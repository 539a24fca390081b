# U3: a truncating `open` that raced with a rename kept the file's pages

**Found by** an independent history check. Another mount renamed a file that was mapped here to a name between this kernel's lookup and its `CREATE`. The old bytes stayed mapped, and later synced stores of the same values were lost, in 43 of 48 races.

**Cause.** `CREATE` opened and truncated the existing file in the store alone. It skipped the steps of `OPEN` and `SETATTR`: the check for a running program, the flush of earlier stores, and the update of this mount's pages and sizes. No node tells a client of its own change.

**Fix** (`internal/fs/mount/racingcreate.go`). That path takes those steps.

**Rejected.** `ESTALE` would make the kernel take its ordinary path, but it repeats a call only once. Two jobs that create and remove one name would then see the error.

**Tests.** `TestCreateThatTruncatesARenamedFileDropsItsPages` and `TestCreateDoesNotOpenARenamedProgramForWriting` force the order, and fail at 30da106c.
