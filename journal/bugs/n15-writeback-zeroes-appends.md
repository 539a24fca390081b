# N15: a writeback replaced confirmed appends with zeros

**Fixed** by the [mapping inode](../design/mapping-inode.md). The rest describes the design before it.

**Found by** an independent test of the mount. A process stored to byte 0 of a mapping while another mount appended. 374 to 387 of 1,000 appends became zeros.

**Cause.** A page could be read between the drop of the pages and the raise of the cached size, so it held bytes beyond that size. The kernel zeroes those in place: at a writeback (`iomap_writeback_handle_eof`), and after a reply that changes the size (`truncate_pagecache` in `fuse_change_attributes_i` and `fuse_do_setattr`, and `truncate_pagecache_range` for a growing `SETATTR`). After the raise, the next writeback took the zeros for stores.

**Fix.** A node knows its *stable size*, below which the kernel zeroes nothing (`stablesize.go`). The copy of a page marks the bytes that were supplied beyond it. A writeback ignores a zero in a marked byte, and the page is dropped before the raise, while a new read of it waits for the raise. A direct read of bytes beyond the stable size waits for the refresh. So no call shows a byte to a program before it may store there. A node with pages or an `O_RDWR` descriptor gets each new size from a notification or from the mount's own `stat`, never from the reply to a caller, whose effect on the pages comes at an unknown time.

The first version dropped the page only after the raise, and did not delay direct reads. An independent test lost 3% of the zeros that a consumer stored to records that `sendfile` had just returned. It also lost half of the stores after a `pread`, as the release did.

The second version still lost stores to bytes that only the mapping had shown: 71 to 82 of 101. Such bytes are now supplied as zeros. That had been rejected because the raise would expose them to `sendfile`, but the page is dropped first, as one with the end of the file is.

The zeros are right only if the cached size excludes those bytes. From a truncation until the next refresh, the mount has no exact bound of that size, and the third version supplied the true bytes. Forced tests lost their stores, both during a truncation and after it. Such a page read now asks the kernel for its cached size.

**What remains.** The reply to a truncation can raise the size. `fuse_do_setattr` sets it, and only then zeroes the bytes beyond the former one, with no request in between or afterwards. A page that is read around that reply can show a change that has not returned, and a store to it is then zeroed. Delaying the read does not help, because the zeroing waits for its page, and the faulting thread can get that first. Supplying zeros was not built: if the zeroing is over, splices would return them.

**Cost.** Two notifications for each write that extends a file that is open with `O_RDWR`, and sometimes a second drop of the last page. One `statx` for a page read with new bytes between a truncation and the next refresh, not timed.

**Tests.** `TestWritebackKeepsRemoteAppends`, `TestStoresToBytesThatWereJustReadAreCommitted`, `TestConcurrentCallsLoseNoBytes`. `TestStoresToBytesThatOnlyTheMappingHasShownAreCommitted` polls the mapping and stores zeros. The two tests in `stablesize_test.go` force the truncations, and `TestGrowingTruncationKeepsStoresToAnUnreturnedAppend` is the expected failure.
