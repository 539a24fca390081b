# T510: an `open` on another mount missed the stores to a page of an earlier mapping

**Found by** an independent test of the fix of [U4](u4-published-without-stores.md). A mount kept an `O_WRONLY` descriptor of a file, mapped the file with `O_RDWR`, closed that, and mapped it again. Another mount opened the file and read the bytes from before the second mapping's stores, in 5 of 5 runs without a fault.

**Cause.** The end of the last readable handle ends the subscription, and with it the count of writable caches. Only a page read raises that count again, or marks the guard's record as writable. The `O_WRONLY` handle kept the page copies, so the next `O_RDWR` open dropped no page, and its store needed no read.

**Fix.** The end of the subscription marks the cached pages like those without a copy, which the next `O_RDWR` open drops. No page can be dirty or pinned then. The script passes in 5 of 5.

**Cost.** The second mapping reads its pages again, as it does without that descriptor.

**Test.** `TestOpenElsewhereCommitsStoresToAPageOfAnEarlierMapping`.
