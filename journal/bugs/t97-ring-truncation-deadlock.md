# T97: an io_uring truncation deadlocked with `mmap`

**Found by** an independent test of the mount, within 6 rounds.

**Cause.** `mmap` holds `mmap_lock` and waits for a dirty page, which the kernel holds back during the truncation. The mount needed that lock to read the ring, to tell the truncation from a [rollback](k3-rollback-truncates-appends.md).

**Fix** (`FindTruncationSource`). After 240 ms it serves the request as one of an uninspectable caller, which never discards an append. A rollback in `io_submit` reads no memory any more.

**Cost.** That wait. If the file has changed elsewhere, such a truncation to the cached size can give `ESTALE`.

**Test.** `TestRingTruncationEndsDuringMmapOfItsDirtyFile`.
