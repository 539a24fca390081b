# U1: a synced store was undone by a change that its thread had already read

**Found by** an independent test. One thread wrote a request with `pwrite`. Another polled with `pread`, stored its reply to the same bytes of a mapping, and called `msync`. About a third of 300 replies were lost, on one mount and on two.

**Cause.** A read is served from the cluster, and so shows a change from its commit on. The mapping inode got that change later, when the writer's notification arrived. That update then overwrote the store. A read waited for the update only if the file had grown.

**Fix.** Each request that reveals bytes or attributes calls `Server.ShowChanges` between its read and its reply. If the file has pages that can get stores, that reads the current version, and updates all pages unless they have it. It covers the whole file, because a write is atomic: whoever has seen its first page may store to its last. It does not use the subscription, which learns late of a change whose writer was killed.

| Request | Reveals | Handling |
|---|---|---|
| Direct `READ`, also of 0 bytes | bytes, the end | The first request of a call. The others repeat its snapshot. |
| Page `READ` of a splice | bytes | Each attempt |
| `COPY_FILE_RANGE` | the source | After the copy |
| `GETATTR`, `STATX`, `SEEK_END` | size, blocks, times | Unless it is a permission check |
| `LSEEK`, also with `ENXIO` | data and holes | After the search |
| `LOOKUP`, `SETATTR` and `CREATE` replies | nothing | No program sees their attributes. |
| `WRITE`, `SETATTR`, `FALLOCATE`, copy, `COMMIT` | their own bytes | `UpdatePages`, as before |

**Rejected.** Letting a dirty byte win over an update. A store of the byte's former value, such as the clearing of a flag, is invisible, and a value that differs from the former one in some bytes would be mixed with the update.

**Cost.** The first read or `stat` after each change compares the fingerprints of all cached pages, if the file is open with `O_RDWR` and mapped. With 256 MiB of pages, on a machine with a load of about 100, a `pwrite` and a `pread` together took 14 and 18 ms instead of 6 (one run), and 14.5 ms instead of 4.3 in an independent test. An SQLite transaction with `mmap_size` took 78 and 143 ms instead of 70. A commit could return the version that it replaces, which would spare that comparison after the mount's own changes.

**What remains.** An observer on another mount is [U51](u51-write-observed-elsewhere.md). A write by this mount updates only its own pages, although its result can prove that an earlier change has committed.

**Tests.** `TestStoreThatFollowsAnObservedWriteSurvives`, `TestStoreThatFollowsAnObservedTruncationSurvives`.
