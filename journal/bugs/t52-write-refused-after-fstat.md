# T52: `fstat` did not end the refusal of a write

**Found by** an independent test of [K1's fix](k1-unreadable-append-flags.md), which caused it.

**Symptom.** In a rootless sidecar, a `pwrite` at the former size of a file gave `ESTALE` for 1 s after each remote extension, although `fstat` preceded each attempt.

**Cause.** Such a mount has neither handles nor a caller's descriptor, so it could not take the inode lock for a raise. After a raise without it, the former size stays ambiguous.

**Fix** (`alias.go`). The mount opens the kernel's inode by a second name, in a directory that only it can enter. The file's own path was not enough: it is gone after an unlink, and needs directory locks whose holders may wait for the mount. The last close removes the alias, which an independent test saw retain 3 KB for each deleted file (`TestAliasDoesNotRetainDeletedFile`).

**A second fix** (`appendbarrier.go`). The inflation of a cut-off mount cannot wait for the lock, so another test saw a file's only writer fail after an outage of 2 s. The former size is now unambiguous if one request held the lock throughout. Otherwise the mount takes the lock afterwards and queues a RELEASE, and later requests are unambiguous. The ID of its own LSEEK would not do: `flush_bg_queue` numbers an asynchronous write only when that gets a slot.

**A third fix.** A raise that has timed out on the lock gets that barrier too, and a pause of the mount no longer counts toward the timeout. A barrier waits up to 1 s for one of the 128 threads. A `stat` waits for the pending barriers, because its caller's write could otherwise get the lock first. After a refusal, it also waits for the end of an ambiguity that has no barrier. Each wait ends after 1 s, because a permission check can hold the lock. An independent test saw `setxattr` wait so for the barrier of its own raise, so a request skips those that have timed out since its arrival.

**A related refusal**, found by an independent test of the mount: after one `RWF_APPEND` and an `ftruncate`, 216 of 300 io_uring overwrites with reused entries gave `ESTALE`. Every size of the last second counted as the start of a possible append. One that a SETATTR has replaced no longer does (`TestRingOverwriteWithReusedEntrySucceedsAfterOwnExtension`).

**What remains.** One refusal where there is no barrier: the mount cannot open the file for reading, or the expiry preceded any sign of such a writer. The refusal protects other mounts' appends, and stays.

**Cost.** An uninspectable caller's write at the end of a file now reads the cached size on these mounts too. The median of 4 KiB rose from 3.4 to 4.9 ms, in three alternating runs on an overloaded machine. If the kernel has evicted the directory, and the holder of the root's lock waits for the call, that gives up after 5 s.

**Tests.** `TestUninspectableWriteAtFormerSizeSucceedsAfterFstat`, `TestUnprivilegedMountOpensItsFileWhileTheRootIsLocked`, `TestUninspectableWriteAtSizeBeforeExpirySucceeds`, `TestAppendThatExpiryOvertakesOverwritesNothing`, `TestUninspectableWriteSucceedsAfterRaiseWithoutInodeLock`, `TestUninspectableWriteSucceedsAfterExpiryWithoutBarrierSlot`, `TestRefusedWriteSucceedsAfterFstatWithoutBarrier`. None repeats a failed attempt. `TestUninspectableWriteAtFormerSizeSucceedsWithoutInodeLock` is the expected failure.
