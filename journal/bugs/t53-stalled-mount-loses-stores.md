# T53: a stalled mount lost stores to the end of a growing file

**Found by** the tests of N15 under the race detector, on a machine with ten times more work than processors.

**Symptom.** A program stored zeros to bytes that a read had just returned, and they were not committed. With `SIGSTOP` for 0.5 to 1.6 s at a time, `TestStoresToBytesThatWereJustReadAreCommitted` lost stores in 10 of 39 runs. `TestWritebackKeepsRemoteAppends` also had wrong content once on that machine.

**Causes.** An expiry inflates the cached size, and with it the [stable size](n15-writeback-zeroes-appends.md). A test forces each of the first four orders. The others were found by reading, and have no test of their own.

| Cause | Fix |
|---|---|
| A direct read showed new bytes, and the refresh to an older version then lowered the size below them. | At an inflated size, it waits for the refresh. That alone left losses in 3 of 38 runs. |
| So did a page read, which cannot wait for a refresh. | No lowering passes the bytes that a page read has shown (`lowering.go`). The refresh starts again with the version of that read, so `SEEK_END` stays exact. |
| The `stat` that lowers the size waits for the page that is being read, and then zeroes its rest (`truncate_pagecache`). An expiry in between let the read supply later appends as stable. A splice got zeros for them, and a writeback could commit those. | A page read shows nothing beyond the size of a `stat` that has not returned. |
| The reply to a `SETATTR` counted as applied 1 s after its preparation. | Not before it has been written and its thread has run, which `schedstat` shows. The latter alone failed after a signal. The bytes that a truncation can zero stay unstable until the inode lock or a request proves that it has ended. |
| After a page read had lowered an inflated size, a `stat` raised it without dropping the unstable pages. | A notification raises it first. |
| A page read waited at most 250 ms for a raise, 10 ms on an unprivileged mount, and not at all for an inflation. | It waits for both. The timeout begins at the notification, after the drop of the pages. |
| An expiry recorded the inflated size before the kernel had it, and its end let the reply to a `stat` lower that size. | It records the size afterwards, and the kernel discards such a reply. |

The remaining timeouts, which end deadlocks with the kernel, omit the time for which the mount was stopped (`activetime.go`). See [K14](k14-presumed-sizes.md).

While a signal could still make an unwritten reply count as applied, a page read in `TestLateTruncationReplyDiscardsNoStore` once lasted 201 s under pauses, until the unmount. What it waited for was not recorded. 18 runs with pauses since that fix have not repeated it.

**Rejected.** An expiry could wait for the `stat`, but that can be waiting for a page read, and so for the cluster. The page read could fail, but the kernel repeats only a readahead.

**Cost.** If an expiry interrupts a lowering, the former size stays until the next refresh has dropped the page. To keep that short, the mount sets `FUSE_EXPLICIT_INVAL_DATA`, without which the `stat` also waits for all other pages. Each `SETATTR` of a regular file reads one file in `/proc`, and an idle mount wakes 25 more times per second.

**Tests.** `TestReadAtInflatedSizeWaitsForTheRefresh`, `TestRefreshToOlderVersionKeepsStoresToSplicedBytes`, `TestLoweringThatOutlastsAnExpiryZeroesNoAppend`, `TestLateTruncationReplyDiscardsNoStore`, `TestActiveTimeOmitsPauses`.
