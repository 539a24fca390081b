# T57: `munmap` returns before another mount's mapping shows its stores

**Found by** an independent test of the mount. It is open, and the release has it too.

**Symptom.** Two mounts store to one file and call `munmap` without `msync`. The other mount's mapping was stale after 106 to 144 of 600 calls, for up to 21 ms. `pread` was never stale.

**Cause.** Each writeback waits for the other mount's refresh, which waits for that mount's writeback. After 2 ms, a writeback ends this cycle by replying before its publication. `fsync`, `close` and an unlock then wait in a request of their own. `fuse_vma_close` only calls `write_inode_now`, so no request follows within `munmap`.

**Attempt.** Without that early reply, the script did not end within 100 s.

If both mounts have stored to one page, no complete fix exists: `invalidate_inode_pages2_range` drops a page only after its writeback, so the other page is still cached at the first reply, and a splice takes it without a lock. For different pages, a refresh could skip those that the change has not touched. It learns only the version and the size, and a change of that protocol is left to try.

**Test.** `munmap_leaves_remote_mapping_stale` in `make known-bugs`.
