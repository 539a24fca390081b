# T165: `cp` copied zeros from a file with dirty mapped pages

**Fixed** by the [mapping inode](../design/mapping-inode.md). The rest describes the design before it.

**Found by** an independent test of the mount. A process extended a file and stored to its mapping. `cp` and `tar -S` on the same mount then copied only zeros.

**Cause.** The kernel writes dirty pages back before a direct read, but not before `SEEK_DATA` or `stat`. The mount answered both from the committed extents.

**Fix** (`writeback.go`). `SEEK_DATA` and `SEEK_HOLE` report no hole while any name of the file may have dirty pages. A name that may have dirty pages has at least one block, so that `tar` seeks.

The first version wrote those pages back instead. An independent test found that this [broke a write lease](t91-own-open-breaks-file-lease.md), and slowed `cp` while another process stored.

**Cost.** A copy of such a file also reads its holes. That was not timed.

**What remains.** `st_blocks` is still too low, and can be 0 for another link of the file. No fix was tried.

**Tests.** `TestSeekFindsStoresToAHole`, and the expected failure `TestBlockCountOfAnotherLinkIncludesStoresToAHole`.
