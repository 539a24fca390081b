# T89: a cut-off mount left a polled page mapped

**Found by** reading, during the work on [T82](t82-reconnection-shortens-file.md). Threads that polled a mapping kept reading pages under writeback in 3 of 12 outages, after the subscription had expired.

**Cause.** A [blocked invalidation](n35-cut-off-mount-stale-cache.md) is meant to keep its page locked and unmapped. But `invalidate_inode_pages2_range` unmaps the page, then takes its lock, and unmaps it again only after the writeback. A fault between the first two steps keeps the page for the whole outage.

**Fix** (`lockedpages.go`). Once the thread of that invalidation is blocked, a second one unmaps the page. The expiry waits for that. The script then showed nothing in 12 outages.

**Cost.** Two threads for each locked page instead of one.

**Test.** `TestExpiryUnmapsPolledPagesThatAreUnderWriteback`. It cannot force the fault, but failed in 1 of 2 runs without the fix.
