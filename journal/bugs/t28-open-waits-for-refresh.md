# T28: `open` blocked for over 30 s on a slow link

**Found by** an independent test of the fixes, at 16 Mbit/s, beside four `sendfile` loops and a remote writer.

**Cause.** A drop of the pages waits for the page reads in progress, each of which took seconds. The `LOOKUP`, the `GETATTR` and the `OPEN` each waited for the running refresh, and then made their own. With `FUSE_AUTO_INVAL_DATA`, the kernel made another for each reply with a new modification time.

**Fix** (`currentcache.go`). These requests need no refresh while the node's subscription is current and the size is unchanged, because the writer of any change that the pages lack is still waiting. The first version excluded an inflated size, and one `open` still took 31.7 s: a slow read causes expiries.

`FUSE_AUTO_INVAL_DATA` is off from Linux 6.6, where no read needs it. So a `stat` after a writeback no longer drops the pages, which was one trigger of [N16](n16-read-into-mapping.md).

**Result.** The script made 177 opens in 33 s, of which the longest took 2.0 s. After a change of the size, a request still waits for the refresh.

A tester then found that an `open` and a `sendfile` returned old bytes after 2 of 15 pauses of the mount: a renewal had preceded the expiry. The subscription now counts its lapses, and each requires a whole refresh.

**Tests.** `TestRenewalAfterLapseDoesNotCoverOldPages`, `TestOpenDoesNotWaitForBlockedRefresh`, `TestStatAfterOwnWritebackDropsNoPage`. The rest, before Linux 6.12, has the expected failure `TestLookupDoesNotWaitForPageReadWithoutMappingInodes`, which adapts a mount to such a kernel.
