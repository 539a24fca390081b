# U2: a healthy mount dropped pinned pages

**Found by** an independent test. One process read 256 MiB into a mapping with AIO, and synced it. Thousands of pages were zeros, and no call failed.

**Cause.** A subscription whose refresh takes 1.2 s [acknowledges by an expiry](t9-blocked-reader.md), and an expiry loses the bytes of a direct read that has pinned a page (N16). Three rules made that happen without a fault:

1. It also applied to the refresh after the mount's own commits, for which nobody waits.
2. All caches of a file expired if any was blocked, and the size cache always counts as blocked.
3. The mapping inode counted as blocked after 8 s of any update, and after 1 s in which its update waited for commits that were ending.

**Fix.**

1. Only a change for which the leader has sent a notification is acknowledged by an expiry.
2. `CacheSet.ExpireBlocked` expires the blocked caches, and refreshes the others.
3. An update is blocked only while it makes no progress. Each updated page counts, and each commit for which it waits. That progress also restarts the timeouts of the local calls that wait for the update.

**Cost.** A writer now waits for the whole update of pages that can have stores. That takes one notification for each run of changed bytes, on four threads for each 64 MiB. A write of 256 MiB that changed six of every eight bytes took 25 s instead of 2 s, on a machine with a load of about 100. That was the writer's timeout, so renewals now carry `Subscribe.is_advancing`, which restarts it. 512 MiB then succeeded in 41 s. A drop of the pages that have never been dirty would be quick, but a read can pin one between that check and the drop. If the bytes of such a file are in an unavailable range, its writers wait 5 s instead of 1.2 s, so that a failover of that range drops no page.

**Tests.** `TestOwnChangeExpiresNoBlockedCache`, `TestBlockedCacheExpiresNoOtherCache`, `TestSlowUpdateDropsNoPage`, `TestWriterOutwaitsARefreshOnlyWhileItAdvances`.
