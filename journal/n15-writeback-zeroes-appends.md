# N15: a writeback replaced confirmed appends with zeros

**Found by** an independent test of the mount. A process stored to byte 0 of a mapping while another mount appended. 374 to 387 of 1,000 appends became zeros.

**Cause.** A page could be read between the drop of the pages and the raise of the cached size, so it held bytes beyond that size. The kernel zeroes those in place: at a writeback (`iomap_writeback_handle_eof`), and after a reply that changes the size (`truncate_pagecache` in `fuse_change_attributes_i` and `fuse_do_setattr`, and `truncate_pagecache_range` for a growing `SETATTR`). After the raise, the next writeback took the zeros for stores.

**Fix.** A node knows its *stable size*, below which the kernel zeroes nothing (`stablesize.go`). The copy of a page marks the bytes that were supplied beyond it. A writeback ignores a zero in a marked byte, and the page is dropped after the raise, before the change returns, so no program is entitled to store there meanwhile. A node with pages or an `O_RDWR` descriptor gets each new size from a notification or from the mount's own `stat`, never from the reply to a caller, whose effect on the pages comes at an unknown time.

Clipping the reply to the cached size was rejected: the raise would then expose those zeros to `sendfile`.

**Cost.** Two notifications for each write that extends a file that is open with `O_RDWR`, and sometimes a second drop of the last page.

**Tests.** `TestWritebackKeepsRemoteAppends`, `TestConcurrentCallsLoseNoBytes`.
