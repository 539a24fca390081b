# T400 and T401: a splice of unchanged bytes was short, or gave `EINTR`

**Found by** `TestConcurrentCallsLoseNoBytes`. Once in CI, a `sendfile` of 48 bytes across the start of the last page returned 16. The same test stalled for 1.2 s several times a minute.

**Cause.** `filemap_splice_read` returns the bytes that it has if a later page fails. The mount failed the read of the last page, because it could not prove that the cached size had fallen to the end of the file ([N36](n36-splice-beside-fallocate.md)). Goroutine dumps showed two reasons. In both, the size could have been lowered safely.

- **T400.** The notification of a raise sets the size, and then waits for the lock of the last page. The mount counted the raise as outstanding until that had returned. A page read holds the lock while it flushes the mapped stores, which waits for the refresh of the other mount. If that mount was doing the same, only the expiry after 1.2 s ended the cycle. A truncation then left the read with a bound that it could not lower.
- **T401.** A write counted as possibly unapplied until the next request of its thread, or until the mount had the inode lock. With writes of several threads, only the lock counted. A later write held it while it waited for the page.

**Fix.** A raise ends once its thread waits for the page (`sizecache/raise.go`). A page read that needs a lower size inspects the threads of the earlier writes, and disregards those that have returned (`raisingcall.go`).

**Rejected.** Reading the cached size back. That proves nothing if a write can raise it as far, or if a lowering has followed.

**Cost.** A write through a node with a reader reads two more files in `/proc`, through cached descriptors. A raise starts a second goroutine.

| Runs of that test, on a loaded machine | Time | Refreshes over 0.7 s | Failed splices |
|---|---|---|---|
| Before | 135 s | 10 | 0 |
| With the fix of T400 | 135 s | 0 | 1 |
| With both | 720 s | 0 | 0 |

**What remains.** N36 itself, in which the write really has yet to raise the size.

**Tests.** `TestRaiseDoesNotWaitForAPageRead`, `TestPageReadAfterATruncationDoesNotWaitForAReturnedWrite`.
