# T25: an append gave `EINTR` after an outage

**Fixed** by the [read gate and size cache](../design/size-cache.md). The rest describes the design before them.

**Found by** an independent test of the fixes, with `fdopen`, and by the soak, after a pause of a mount and after an outage of 36 s.

**Cause.** The kernel takes an append's offset from the cached size, which a cut-off mount inflates. The mount blocks appends by holding the inode lock, but releases that after 25 s, can lose the race for it, and cannot foresee `fcntl`. An append that got past failed with `EINTR`, because the kernel would derive the file position from its offset.

**Fix** (`inflatedappend.go`). Such an append is served. Before its commit, the mount duplicates the caller's descriptor with `pidfd_getfd`, and queues an `lseek(SEEK_END)` behind the call. That corrects the size, and the position unless the program has set it since. An unprivileged mount now also blocks the appends of a descriptor that has only been opened.

Holding the lock for the whole outage was rejected: `close` takes it too, and would wait 25 s for each file.

**A late expiry.** The size must be inflated within 70 ms of the end of a lease, and the expiry first waited up to 20 ms for the inode lock, however late it ran. Under load, the test found the old size in 1 of 100 runs. Those 20 ms now count from the end of the subscription. With random pauses of up to 150 ms, the old size showed in 19 of 271 runs instead of 67, and an inflated position in 21 instead of 1. No deterministic test shows this. A mount that gets no processor time in those 70 ms still leaves the old size, which is K15.

**What remains.** A process with one thread takes no lock of the position, so the `lseek` has it first. With a shared descriptor table or description, the caller's next call can precede the `lseek`, and see a position of 2^62 plus the length. For an uninspectable caller, that position stays until the next append. The reply cannot correct it: `fuse_direct_io` adds the count to the offset that the kernel has chosen, and `fuse_dev_do_write` refuses the error codes that would restart the call.

**Tests.** A tester found that the first version also moved the position of a plain write that failed with `EFBIG`: `TestWriteBeyondTheMaximumSizeKeepsThePosition`. `TestAppendAtInflatedSizeSucceeds`. `TestIsolatedAppenderKeepsNoOutdatedSizeAndGetsExactPosition` required `EINTR` from an unprivileged mount, and now requires success. Its check of the position directly after the append failed once on a privileged mount under load, and is an intermittent expected failure. The position must still become exact.
