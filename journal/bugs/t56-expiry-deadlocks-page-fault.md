# T56: an outage of 2 s deadlocked a page fault with the expiry

**Found by** an independent test of the fixes, on a loaded machine. Processes that stored to a file with a partial last page hung or got `SIGBUS`, and `msync` on another mount gave `EIO`. [T24's fix](t24-truncation-in-outage.md) had caused it.

**Cause.** An expiry took the page of a read that had not yet reached the mount for a dirty one, and waited for its invalidation before it inflated the size. That read is short, so it waited for the end of the expiry.

**Fix** (`lockedpages.go`). A page that is being read does not count as locked. It has no content that an inflation could expose. This costs nothing.

**Test.** `TestExpiryDoesNotWaitForLateReadOfTheLastPage`.
