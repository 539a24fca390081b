# U51: a write that was observed on another mount overwrote a later store

**Found by** an independent test of the fix of U1. A program on one mount read a write that had not returned, and told a program on another, which stored to those bytes. The update of that mapping came afterwards.

**Cause.** Only a mount's own reads waited for the update of its pages.

**Fix** (`fs/writable_cache.go`). Before it supplies the first page that can take a store, a mount marks its subscription as writable, and raises a count in the stat key. Each read gets that key anyway. If the count includes another client, the first read, `stat` or seek of a version sends a cache request. The leader passes it to the writable subscribers, and answers once they have updated their pages or expired. [U4](u4-published-without-stores.md) uses the same request to flush them.

The request runs beside the subscription's refresh, and concerns only the mapping inode. So it waits for no inode lock, page of a splice or `msync`, and a page read can make it.

**A regression (T404).** Each writeback is a new version, so a `stat` made the mapper compare every page that it had committed, behind its further commits. Beside random stores to 256 MiB, an independent test saw it wait for over 70 s. The leader now asks only a subscriber that has yet to acknowledge another client's change. The longest call of that script then took 0.35 s (one run). `TestReadDoesNotWaitForAWritableCacheThatHasMadeTheChange` shows it.

**After a change of the leader,** the next one had published nothing, and so omitted the request. It now asks each inherited writable subscriber until that has completed one update. So the first read after such a change can wait for one comparison of all committed pages, as in T404. `TestReadWaitsForAChangeThatAnEarlierLeaderHasPublished` shows it.

**Rejected.**

| Option | Reason |
|---|---|
| The reader waits for all subscribers, as a writer does | A refresh can wait for the reader's own page or inode lock. A version from the tail of a delegation cannot be published. |
| The leader flags the results of reads, without a count | A new leader lacks the flag until the next renewal, and each lease and proxy would have to carry it. |
| A key for each mapping client, which the end of its session removes | Each read would need a second lease. |

**Cost.** Two commits for each time that a mount maps a file with `O_RDWR`, of which the first delays a fault. Neither changes a time, but each is a new version. While another mount has such a mapping, the first read of each version takes one more round trip. While a writer waits for that mount's update, so does the read. A killed mount leaves the count too high for good, which costs that file one round trip for each open and version. Each `SEEK_DATA` and `SEEK_HOLE` also reads the attributes, usually under a lease. The stat key has a new field, whose absence means 0.

**What remains.** The leader omits the request if the storing mount has made the write itself, or if a change has become visible without being published, which by reading needs the death of its writer. The update then races with the observer. To ask after an own write, the leader would have to tell it from a writeback, by a new field of the transaction. The update cannot spare the bytes that were stored since the write's flush instead, because a store of the former value, as when a flag is cleared, leaves no trace. And the observer can be a mapping that takes stores too. Neither of two such mappings can be updated first, so both would have to block their loads before the commit. That needs a recall before each write, and a drop of pages that [a direct read may have pinned](n16-read-into-mapping.md). It was not built.

**Tests.** `TestStoreThatFollowsAWriteObservedElsewhereSurvives`, `TestReadWaitsForTheUpdateOfAWritableCache`. `TestStoreThatFollowsAWriteInAnotherWritableMappingSurvives` and `TestStoreThatFollowsAnOwnWriteObservedElsewhereSurvives` are expected failures.
