# K21: `FIONREAD` and `AT_STATX_DONT_SYNC` gave 2^62 for a tailed file

**Fixed** by the [read gate and size cache](../design/size-cache.md). The rest describes the design before them.

**Found in** the documents.

**Cause.** After four appends, a mount that only read a file inflated its cached size and ended its subscription, so that the appenders need not wait for it.

**Fix.** It stays subscribed. Only a cut-off mount inflates a size, where nothing else makes the kernel ask.

**Cost.** Each append waits one round trip for the mounts that tail the file. [page-cache.md](../design/page-cache.md) measured about half the appends per second for six such readers with `sendfile`.

**Test.** `TestTailingReaderKeepsTheExactSize`. `TestIsolatedMountReportsTheExactReadableLength` is the expected failure for a cut-off mount. `FIONREAD` returns an `int`, so it gives 0 there at position 0. No fix is possible: `do_vfs_ioctl` answers it from `i_size_read` without calling the filesystem, and a cut-off mount does not know the size.
