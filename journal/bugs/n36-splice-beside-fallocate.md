# N36: a splice beside `fallocate` gave `EIO` after a short outage

This describes the design before the [mapping inode](../design/mapping-inode.md) and the [read gate and size cache](../design/size-cache.md). The [known issues](../../docs/known-issues.md) have what remains.

**Found by** an independent test of [the first fix](n31-truncation-deadlock.md).

**Cause.** A read of the last page must lower the inflated size, which the kernel refuses during an extending `fallocate`. That call waited for the read, to drop its page. The read failed after 1 s.

**Fix** (`starvedread.go`). A read that has not lowered the size in 20 ms queues for the inode lock. An `fallocate` that finds such a read makes it start again, drops the other pages and returns.

**Cost.** An `fallocate` starts a goroutine. Such a read can delay the file's writes by up to 1 s.

**What remains.** The kernel itself waits for the page after a truncation's reply. If another mount has shrunk the file since, the read of a splice fails, and the kernel repeats it only once. No other reply is right: `fuse_do_setattr` keeps `FUSE_I_SIZE_UNSTABLE` until it has had that page, so nothing can lower the size, and a short page would end in zeros.

A local truncation sufficed if the mount stalled for about a second. `TestTruncationFailsNoReadOfRemainingBytes` failed once at a load average near 400. With random pauses of up to 1 s it failed 6 of 96 runs. The timeouts now [omit such pauses](t53-stalled-mount-loses-stores.md), and 54 runs with pauses of 0.5 to 1.6 s passed.

An expiry just after the reply to a truncation also sufficed. It kept the read from ending, waited 0.4 s for the truncation, and then inflated the size. It now lets the reads end during that wait, and drops the pages again afterwards.

**Tests.** `TestSpliceBesideAllocationsOutlastsAnExpiry`, `TestPageReadEndsWhileAnExpiryWaitsForATruncation`.
`remote_truncation_interrupts_splice.py` is the expected failure of what remains with the size cache.
