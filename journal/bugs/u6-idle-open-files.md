# U6: idle open files made mappings stale, and stall a mount

**Found by** an independent test. One user kept over 12,000 empty files open. Another user's mappings on that mount then missed returned writes, and its calls took up to 72 s.

**Cause.** Each readable open file has a subscription with its own timers, which is renewed every 375 ms. With 30,000 files, a profile showed 17,000 goroutines waiting for the mutex of `queueRenewal`, and the garbage collector took over 40% of eight busy cores. All subscriptions then lapse together. The expiry of a mapped file needs several goroutines, each of which queues behind thousands of others. If a late renewal arrives first, `Expire` is not called at all.

**Fix of the stale pages.** The [guard](k15-inactive-mount-keeps-pages.md) is a separate process with the deadline of each mapped file, but it acted only on a silent mount. The mount now also withholds its heartbeat while a mapped file has expired and its drop has not ended, so the guard drops those pages within about 50 ms. A drop for which the writers wait longer counts from its start. The script showed stale loads in 2 of 2 runs before, one of them with the guard, and in 0 of 2 runs of 200 s afterwards.

**Test.** `TestHeartbeatStopsUntilExpiredPagesAreDropped`.

**Still open: the stall,** and with it the expiries, which can lose a [direct read into a mapping](n16-read-into-mapping.md). Neither of these was built:

- One timer for each renewal instant instead of one for each subscription, and a refresh after an expiry that waits for the batched renewal. That would raise the threshold. But 100,000 files would still need 270,000 renewals a second.
- No subscription for an idle file without pages. Its mapping inode needs none. Its cached size does, because the kernel ends a splice there without a request. The mount could raise that size to the maximum, and subscribe again at the next request. That fails `RWF_APPEND` through a writable descriptor, so it covers only read-only ones.

`open_files_stall_mount.py` is the expected failure of the stall. Its original showed it beside a load average of 100 or more; this port has not been run.
