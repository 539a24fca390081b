# N30: `mmap` during another thread's `pwrite` hung for good

**Found by** an independent test of the mount, and by real programs. Both threads survived `SIGKILL`.

**Cause.** With `FOPEN_PARALLEL_DIRECT_WRITES`, `fuse_file_mmap` waits in `fuse_file_cached_io_open` for the writes in progress while it holds the `mmap_lock`. The mount needs that lock to read the rest of the write. So does the kernel, to pin a page of the write's next request that is not present, so a timeout in the mount would not remove the deadlock.

**Fix.** The mount no longer sets that flag.

**Cost.** Synchronous overwrites of one file through one name and mount take turns. An independent test on a loaded machine measured about 550 instead of 2,950 calls/s for 32 processes. The flag cannot be kept for some descriptors, because any later reader can map the file. Asynchronous writes, appenders and other mounts still run in parallel.

**Tests.** `TestMapDuringLargeWriteReturns`, `TestConcurrentCallsLoseNoBytes`.
