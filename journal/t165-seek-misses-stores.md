# T165: `cp` copied zeros from a file with dirty mapped pages

**Found by** an independent test of the mount. A process extended a file and stored to its mapping. `cp` and `tar -S` on the same mount then copied only zeros.

**Cause.** The kernel writes dirty pages back before a direct read, but not before `SEEK_DATA` or `stat`. The mount answered both from the committed extents.

**Fix** (`writeback.go`). `SEEK_DATA` and `SEEK_HOLE` first write back the dirty pages of all names of the file. A name that may have dirty pages has at least one block, so that `tar` seeks.

**Cost.** One call of the mount on itself for each such seek in a file that may be dirty, and its commits. It was not timed. The commit changes the times, so `tar` can report that the file has changed.

**What remains.** `st_blocks` is still too low, and can be 0 for another link of the file. No fix was tried. Older kernels, such as 6.12, end a writeback before its request, so the seek can precede the commit.

**Tests.** `TestSeekFindsStoresToAHole`, and the expected failure `TestBlockCountOfAnotherLinkIncludesStoresToAHole`.
