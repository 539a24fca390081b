# T82: after a partition, `sendfile` ended before acknowledged bytes

**Fixed** by the [read gate and size cache](../design/size-cache.md). The rest describes the design before them.

**Found by** an independent test of the fixes: 4 or 5 times in 10 to 16 partitions, for 5 to 30 ms each. The release has it too.

**Causes.** Each lowered the inflated size below a change whose writer had not waited for the mount.

1. A page read confirmed the subscription once, before the partition. It now does so in each attempt.
2. A refresh that had waited for its lock used the version from before the partition. It now takes that of the subscription.
3. A page read that had been blocked made the mount acknowledge changes by an expiry, even while it was lowering the size. That size then [stays until the next refresh](t53-stalled-mount-loses-stores.md). No change is acknowledged that way during a lowering, and any other expiry first waits up to 20 ms for it.

With the first two fixes, the script showed 2 events in 16 partitions. With all three it showed none in 26.

**Cost.** Those 20 ms come out of the 70 ms that an expiry has.

**With mapped stores.** An independent test of these fixes, with ten outages of 2 s in each run, got `SIGBUS`, short splices or zeros in 5 of 6 runs. So did 3 of 7 runs of `TestConcurrentCallsLoseNoBytes` with faults.

4. An expiry did not inflate the size while the file ended in a [held](n35-cut-off-mount-stale-cache.md) or [locked](t24-truncation-in-outage.md) page, because a splice takes that page without its lock and would get its zeros. The size stayed too low for the whole outage. The only step before that in which a process has a say is the permission event of fanotify (`rw_verify_area`). The expiry now marks the inode in a group that answers nothing, inflates the size at once, and closes the group when the pages are gone (`splicebarrier.go`). A splice that has already passed waits in its next page read.
5. A raise skipped an unstable page with a held writeback, and so exposed its zeros. Only an expiry skips that page now.

**Rejected**, by reasoning. Without an inflation, nothing would need a lowering after an outage, but a fault beyond the cached size gives `SIGBUS` without any request or event. Answering the held writeback lets `munmap` return before the commit. Holding one of the mount's own, far beyond the end, needs the inflated size first.

**Cost.** Each read and splice passes a fanotify mark that ignores it, which was not measured. A barrier takes a thread and a group. A call behind it starts its own timeout only afterwards: in a lasting outage, `sendfile` failed after 72 s.

**What remains.** A lowering that waits for a page read throughout an outage keeps its size until the refresh after it. Its `stat` cannot be ended, and zeroes the rest of the page whenever it gets that. Failing the read does not help, because the kernel repeats it once, and the same thread takes the page lock again before the `stat`. A splice that waits for its destination has passed the barrier. The first version showed it zeros if its next page was the locked last one. The expiry now looks for such a call in the processes that have opened the file, and keeps the old size meanwhile. It misses an uninspectable caller, io_uring and an inherited descriptor, because it has no time to scan all threads.

A mount that is killed behind a barrier releases the waiting splices at the inflated size, so they can end in zeros. Keeping the group until the exit of the last thread was tried. The page outlasted the process in 1 of 4 runs, and 2 hung in `fsnotify_destroy_group`, because the group of the filesystem's mark waits for the calls that the barrier blocks. No thread may therefore hold both groups.

An independent test found three more gaps, whose fixes have no test of their own. A file that was opened before the mark of the filesystem ignored the barrier, so its node now keeps its size. The barrier now precedes the locking of pages, which can take 0.24 s too long for 1,000 of them, and it outlasts an unmount until the pages are gone.

With the barrier, 1 of 21 runs of the script loaded a single zero, at a load average above 200. Its cause was not found.

**Tests.** `TestPageReadRenewsTheSubscriptionBeforeEachLowering`, `TestDelayedRefreshKeepsAppendsOfAnOutage` and `TestNoChangeIsAcknowledgedByExpiryDuringALowering` force the first three causes, `TestIsolatedMountWithDirtyLastPageInflatesItsSizeAndBlocksSplices`, `TestSpliceThatWaitsForItsPipeDoesNotEndInZeros` and `TestSpliceThatPrecedesTheBarrierDoesNotEndInZeros` the fourth, and `TestRaiseWaitsForTheHeldWritebackOfAnUnstablePage` the fifth. `TestLoweringThatOutlastsAnOutageHidesNoAppend` is the expected failure, and the script `outage_shortens_mapped_file` runs the case on real processes.

**Forced states.** `TestThreadOfSpliceBarrierClosesTheGroupOfTheFilesystem` checks the descriptors with which a killed mount hung, and `TestSpliceBarrierIsNotTrustedForAFileOpenedBeforeTheMark` an early open. No test forces the start of the barrier before the locking of pages, or its end at an unmount.
