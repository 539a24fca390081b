# N19: a process that had lost its lock still changed the file

**Found by** independent tests of the store and of the mount. After a session had expired, `copy_file_range`, a hole, a store with `msync`, and a write after a new lock call overwrote the next holder's bytes.

**Cause.** Only `WRITE` and `SETATTR` name a lock owner, and only they inherited its fence. A writeback used the fence of whichever descriptor the kernel chose.

**Fix** (`internal/fs/fence.go`). A record lock call inherits its owner's fence. `fallocate` and `copy_file_range` are fenced by the record locks of the calling process, or of every process if the caller is unknown. A writeback is fenced by every lock on the inode that was set through an `O_RDWR` descriptor, and by every record lock for writing, because nothing shows who stored to a page. At first every lock counted, and an independent test showed that one idle reader then failed everybody's stores. The pages of a failed writeback are dropped, so their stores do not commit later. A `close` ends the inheritance, since the process then expects no lock.

**Cost.** Until the former holder closes the file, the stores of all processes of that mount to that file fail with `EIO`.

**Tests.** `TestLostLockFencesEveryKindOfChange`, `TestLostLockOfReadOnlyFileFencesNoWriteback`.

**Open.** That cost is the expected failure `TestLostLockFailsNoStoreOfAnotherProcess`. If the holder has mapped the file, no fix is possible: `fuse_page_mkwrite` sends no request, so its stores are identical to anyone's. A holder without a mapping could be exempted by reading its `maps`. That was not built: `munmap` removes the entry (`vma_iter_clear_gfp`) before it writes the pages back (`fuse_vma_close`), so the holder's own stores could pass.

Two more options were examined and not built, because each can turn this `EIO` into a silent loss:

| Option | Why it is unsafe |
|---|---|
| Also require that no thread of the holder is in `munmap` | On Linux 6.12, `fuse_writepages_send` ends a writeback once it has copied the pages. The holder can have returned before the mount reads the request. |
| Give later opens another kernel inode, with its own fence | Once the holder has closed the file, two mappings of one name would not be shared memory, as in [T96](t96-name-with-two-inodes.md). |
