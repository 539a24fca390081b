# T252: `rename` gave `EIO` while its flush advanced

**Found by** an independent test of the fix of [U4](u4-published-without-stores.md). A process stored to 76,800 pages that were not adjacent, and renamed the file. On a busy machine, that failed after 30 s.

**Cause.** The flush waited under the timeout of its request, and no commit counted as progress. `fsync`, `close`, `stat` and `read` had the same limit before U4, and so had the last flush of an exiting mount.

**Fix** (`beginCommitWait`). Each commit of the file restarts the timeouts of the calls that wait for its flush. While it has no commit running, it is queued behind other files, and theirs count. The wait for the publication ends by the publication's own timeout.

**Test.** `TestFlushTimesOutOnlyAfterItsCommitsHaveStopped`.
