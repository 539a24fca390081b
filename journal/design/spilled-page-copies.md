# Page copies above the memory limit (N16)

**Problem.** A writeback needs the mount's copy of its page to tell the stores from the other bytes. Above a sixteenth of its memory, the mount dropped all pages of the file with the most copies. `invalidate_complete_folio2` ignores the references to a page, so a direct read that had pinned one filled a page that no longer belonged to the file. `TestAsynchronousReadIntoMappingSurvivesTheLimitOfPageCopies` lost its byte in 3 of 3 runs.

**Decision.** The limit drops no page. Copies above it move to an unnamed local file, in blocks of 32 pages, and return when a writeback or an update needs them. `cachestat` finds the blocks that the kernel has evicted, which it never does with a pinned page (`folio_ref_freeze` in `__remove_mapping`), so the file stays near the size of the cached pages. If it cannot be written, copies stay in memory, and page reads fail from four times the limit. No store is lost then.

These were rejected by reading Linux 6.12, and not built:

| Option | Why not |
|---|---|
| A digest instead of the copy | If the page has stores and another mount has changed it, neither the kernel nor the file has the former bytes. Stores to different bytes of one page would conflict. |
| Drop only the pages that were never dirty | A read can pin one between the flush and the drop. |
| `POSIX_FADV_DONTNEED` or `MADV_PAGEOUT`, which spare pinned pages | The first also spares every mapped page, and the second those of several processes. |
| Refuse at the limit | A database above a sixteenth of the memory would get `SIGBUS`. |
| Map the spill file | A goroutine in a page fault delays each stop of the Go runtime, and so the renewals. |

**Costs.** The bytes of such files reach the worker's disk. A writeback can wait for that disk, also during an expiry. The speed was not measured.

**An expiry still loses such a read,** and the mount cannot report exactly that.

- The pages must go, or the mappings are stale. `invalidate_inode_pages2_range` and `truncate_pagecache` are FUSE's only ways to unmap a page from every process, and both remove a pinned page too.
- The pin sends no request (`fuse_page_mkwrite`). Its page is written back like any dirty one, and equal bytes also result from a store of the old value.
- The end of the read calls `set_page_dirty_lock` on a page without a file, which sends none either.
- The mount could keep its own references to the dropped pages and compare them later. It would not know for how long, and the program would already have read the old bytes.
- So the only complete report is an error for every file that had a dirty page before an outage. That would fail the `msync` of all the programs whose stores survive, for the sake of a rare use. [A narrower report](pinned-read-buffers.md) was built later.
