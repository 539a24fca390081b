# T82: after a partition, `sendfile` ended before acknowledged bytes

**Found by** an independent test of the fixes: 4 or 5 times in 10 to 16 partitions, for 5 to 30 ms each. The release has it too.

**Causes.** Each lowered the inflated size below a change whose writer had not waited for the mount.

1. A page read confirmed the subscription once, before the partition. It now does so in each attempt.
2. A refresh that had waited for its lock used the version from before the partition. It now takes that of the subscription.
3. A page read that had been blocked made the mount acknowledge changes by an expiry, even while it was lowering the size. That size then [stays until the next refresh](t53-stalled-mount-loses-stores.md). No change is acknowledged that way during a lowering, and any other expiry first waits up to 20 ms for it.

With the first two fixes, the script showed 2 events in 16 partitions. With all three it showed none in 26.

**Cost.** Those 20 ms come out of the 70 ms that an expiry has.

**What remains.** A lowering that waits for a page read throughout an outage still keeps its size until the refresh after it. An independent test of this fix, with mapped stores and ten outages in each run, got `SIGBUS`, short splices or zeros in 5 of 6 runs, against 2 of 4 before it (`outage_shortens_mapped_file` in `make known-bugs`). By reading, the zeros come from `beginRaise`, which does not wait for a held writeback that ends the file.

**Test.** `TestDelayedRefreshKeepsAppendsOfAnOutage` forces the second cause. Only the script has shown the others.
