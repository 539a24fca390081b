# T57: `munmap` returns before another mount's mapping shows its stores

This describes the design before the [mapping inode](../design/mapping-inode.md) and the [read gate and size cache](../design/size-cache.md). What remains is in the [failure model](../../docs/failure-model.md#as-on-other-filesystems): in Linux 6.12, neither `nfs_file_vm_ops` nor `ceph_vmops` has a `close`, so `munmap` is no sync point there either.

**Found by** an independent test of the mount.

**Symptom.** Two mounts store to one file and call `munmap` without `msync`. The other mount's mapping was stale after 106 to 144 of 600 calls, for up to 21 ms. `pread` was never stale.

**Cause.** Each writeback waits for the other mount's refresh, which waits for that mount's writeback. After 2 ms, a writeback ends this cycle by replying before its publication. `fsync`, `close` and an unlock then wait in a request of their own. `fuse_vma_close` only calls `write_inode_now`, so no request follows within `munmap`.

**Attempt.** Without that early reply, the script did not end within 100 s.

If both mounts have stored to one page, no complete fix exists: `invalidate_inode_pages2_range` drops a page only after its writeback, so the other page is still cached at the first reply, and a splice takes it without a lock. A [barrier](t82-reconnection-shortens-file.md) could stand in for the drop, but then every ordinary change would rely on [the timing of a second unmap](t89-polled-page-stays-mapped.md), so that was not built.

**Second attempt.** A waiting writeback compared its whole pages with the file. If they were equal, the refresh kept them and the writeback went on waiting, for up to 250 ms. It passed the script, but not its variants, and added a read to each such writeback, so it was discarded. Stale calls in one run each:

| Stores of the two mounts | Before | Attempt |
|---|---|---|
| Two whole pages | 103 of 600 | 0 |
| The second page ends the file | 89 of 600 | 54 |
| One page | 41 of 600 | 12 |
| 8 MiB each | 33 of 60 | 5 |

**Test.** `munmap_leaves_remote_mapping_stale` in `make known-bugs`.
