# T410 to T412 and T414: the sync barrier failed, was visible, deadlocked, and delays `sync`

**Found by** an independent test of the [fix of U8](u8-syncfs-skips-stores.md), except T414, which reading found.

| ID | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| T410 | `syncfs` skipped the stores through a bind mount if the mount point had been made read-only. | The private copy of the mount was read-only too. | The copy is made writable. | `TestSyncfsCommitsStoresBesideReadOnlyMountPoint` |
| T411 | An inotify watch of the root got events with the hidden names. A watcher that read those files delayed `syncfs` by 4 s. | Their entries stayed cached, so an open by handle found them. | The entries are dropped at the start. | `TestSyncBarrierCausesNoInotifyEvent` |
| T412 | Without its original mount point, a mount hung within 20 s of mappings beside `syncfs`. | The activation held the barrier's mutex while a new mount waited for the superblock's lock, whose holder waited for a writeback. | A writeback does not wait for an activation. | `TestWritebackDoesNotWaitForActivation` |

The tester also saw one kernel warning from `fuse_evict_inode` in 60 exits under `syncfs` load, and could not repeat it. By reading, a kill let the write make the inode dirty after another thread's close had cleaned it. One thread now does both. No test forces that order.

**T415.** A mount hung at its start, once, in another test: a `CREATE` held the root directory's lock and waited for the start, whose lookups of the hidden files needed that lock. Opens now proceed before those lookups, and only an activation waits for them. `TestMountStartsDuringCreationInItsRoot` forces that order, and hangs without the fix.

**Open: T414.** Linux 6.12 makes `sync` wait for the flusher of each FUSE mount, so a stopped mount with an active barrier blocks it. Linux 7.3 only wakes that flusher, and so no test shows it there. The guard could answer the `SETATTR`, but only by reading every request before it in the main connection's queue, whose callers even SIGKILL then no longer ends. That was not built. The barrier's descriptor also makes `mount -o remount,ro` give `EBUSY` for 0.1 s after the last mapping. `TestReadOnlyRemountSucceedsAfterLastWritableMapping` is the expected failure of that.
