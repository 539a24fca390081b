# T94: `mmap` of a dirty file deadlocked with a deep io_uring queue

**Found by** an independent test of the mount. A program with 512 outstanding writes hung within 25 rounds, and kept every background slot of the mount.

**Cause.** `fuse_file_mmap` holds `mmap_lock` and waits for a writeback, which needs a background slot. All 128 belonged to requests whose inspection waited for that lock.

| Option | Verdict |
|---|---|
| Abandon the inspection | Not built. An append would fail, and a reused file position would pass unnoticed. |
| A higher fixed limit | Not built. A deeper queue reaches it. |
| Add slots during the wait | Chosen. No request is served differently. |

**Fix** (`extraslots.go`). While transfers hold every slot and an access to a caller's memory has lasted 40 ms, the mount raises `max_background` through fusectl by one every 40 ms. It restores the limit afterwards.

**What remains**, by reading. A mount that can neither find nor mount fusectl. Other threads can take each added slot after one writeback, so over 2,048 dirty pages with a queue that is deeper still can exhaust the additions.

**Cost.** Such an `mmap` waits for 40 to 80 ms, and up to 40 ms more for each dirty page while other threads refill the queue.

**Test.** `TestMmapOfDirtyFileEndsWhileItsProcessHoldsEverySlot`.
