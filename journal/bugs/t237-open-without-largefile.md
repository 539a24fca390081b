# T237: a 32-bit `open` without `O_LARGEFILE` gave `EIO` for small files

**Found by** an independent test. It failed for a file that had just been written, or that had grown while it was open.

**Cause.** The size of the [mapping inode](../design/mapping-inode.md) became unbounded at the first growth. The kernel opens that backing file with the caller's flags, `generic_file_open` refuses over 2 GiB, and FUSE turns that into `EIO`.

**Fix.** A growth first raises the size to one page below 2 GiB. An expiry still makes it unbounded, because the file can grow by any amount meanwhile, so such an open lowers it again (`admitSmallFileOpen`).

**What remains.** The open gives `EIO` if the file ends in the last page below 2 GiB, or if an expiry falls between the reply and the kernel's open of the backing file.

**Test.** `TestOpenWithoutLargeFileFlagSucceedsForASmallFile`. `TestOpenWithoutLargeFileFlagSucceedsInLastPageBelowLimit` is the expected failure.
