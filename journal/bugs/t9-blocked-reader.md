# T9: a reader with a blocked page read fails other mounts' writes

Found by an independent test of the core.

**Symptom.** One mount reached a file's inode but not its bytes. A write on a connected mount then took 23 s, or gave `EIO` after it had committed.

**Cause.** The reader's refresh waited for the locked page, while its renewals kept the subscription, and so the writer's wait, alive.

**Fix.** [Relays](n43-n44-cut-links.md) remove that trigger, but an unavailable data range has the same effect. Once a refresh has taken 1.2 s and a page read of the file 1 s, the reader acknowledges each change by an expiry, which waits for nothing (`kvclient/subscription_stall.go`). A refresh that is slow without such a read is still awaited, because before Linux 6.6 it protects the snapshot of a `read`.

**Cost.** The blocked read starts again once, and the file's other pages are dropped.

**Tests.** `TestBlockedCacheExpiresInsteadOfDelayingWriters`, `TestBlockedPageReadFailsNoWriteOfAnotherClient`.
