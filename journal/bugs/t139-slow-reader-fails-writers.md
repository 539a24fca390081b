# T139: a reader on a slow link failed other mounts' appends

**Found by** an independent test of the fix of T161, which caused it. One mount polled 48 growing files with `sendfile` at a one-way delay of 1 s or more. On a healthy mount, 7 to 11 appends gave `EIO` after 25 s. At 0.7 s none did, and the longest took 19 s.

**Cause.** An incomplete expiry acknowledges nothing, while renewals keep the writers waiting. It stays incomplete while a lowering waits for a page read. That read waits for a subscription whose grants all end before they arrive, and the kernel repeats it after its timeout.

**Fix** (`lowering.go`). If such an expiry has a change to acknowledge, it cancels the page reads of each lowering that has lasted for 8 s. The lowering ends, and the size stays inflated. To serve those reads without a subscription was rejected, because their pages could be stale.

The script hits the case in only some runs. Before the fix, one of four did, and an append failed. Afterwards one of three did: the longest append took 14.5 s, and no splice had a wrong length.

**Cost.** The slow reader gets `EIO` or `SIGBUS` before its 25 s have passed. Each page read registers a cancelable context, which was not timed.

**Tests.** `TestCanceledReadsEndAnOverdueLowering` and `TestExpiryCancelsOverdueReadsOnlyForAnUnacknowledgedChange` fail without the fix. The script `slow_reader_fails_appends` runs the case on real processes.
