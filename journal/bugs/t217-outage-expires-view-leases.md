# T217: an outage expires the view leases of live readers

**Found by** an independent test of the core. After two of three nodes were paused for 40 s, 12 of 68 slow copies of an overwritten file gave `EIO`.

**Cause.** A paused leader counted a lease's 30 s through the outage, and its deletion then raced with the renewal.

**Fix.** The collector commits a count of silent periods of 10 s into the lease, and deletes it at the third. A renewal clears the count. A period begins when the previous count is committed, so an outage of any kind and length costs one period, and nothing has to detect it. A live reader renews every 5 s and causes no further write.

Restarting the wait after a detected outage was rejected for leases: a leader whose followers' disks stall sees no gap. It remains for the 5 s of retention, which protect a reader that has yet to write its lease, because a count would cost a commit for every garbage record.

**Tests.** `TestViewLeaseOutlastsAnOutage`, which fails without the fix for outages of 40 s and 3 min, and `TestPauseOfTheNodeRestartsTheDelayOfARow`.
