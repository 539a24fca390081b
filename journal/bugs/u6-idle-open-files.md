# U6: idle open files made mappings stale, and stall a mount

**Found by** an independent test. One user kept over 12,000 empty files open. Another user's mappings on that mount then missed returned writes, and its calls took up to 72 s.

**Cause.** Each readable open file has a subscription with its own timers, which is renewed every 375 ms. With 30,000 files, a profile showed 17,000 goroutines waiting for the mutex of `queueRenewal`, and the garbage collector took over 40% of eight busy cores. All subscriptions then lapse together. The expiry of a mapped file needs several goroutines, each of which queues behind thousands of others. If a late renewal arrives first, `Expire` is not called at all.

**Fix of the stale pages.** The [guard](k15-inactive-mount-keeps-pages.md) is a separate process with the deadline of each mapped file, but it acted only on a silent mount. The mount now also withholds its heartbeat while a mapped file has expired and its drop has not ended, so the guard drops those pages within about 50 ms. A drop for which the writers wait longer counts from its start. The script showed stale loads in 2 of 2 runs before, one of them with the guard, and in 0 of 2 runs of 200 s afterwards.

**Test.** `TestHeartbeatStopsUntilExpiredPagesAreDropped`.

**Fix of the stall** (`kvclient/subscription_idle.go`). A client with over 8,192 subscriptions stops renewing those that follow only a length and have not been confirmed for 0.6 s. They expire as in an outage, which closes the read gate, but start no refresh. The next use renews one, and all are renewed once 4,096 remain.

| One run each, on a busy machine | Open files | Longest three calls | Cores of the mount |
|---|---|---|---|
| Before | 14,932, where the script gave up | 10.1 s | 2.2 |
| After | 100,000 | 0.5 s | 0.7 and, in a second run, 0.1 |

After all nodes had been stopped for 15 s with 100,000 files, and the mount with 40,000, those calls took at most 0.3 s from 5 s after the resumption.

**Not built.** One timer for each renewal instant would still need 270,000 renewals a second for 100,000 files. Raising the cached size of an idle file to the maximum would keep the gate open, but fails `RWF_APPEND` through a writable descriptor.

**Cost,** only beyond that count: every read on the mount is an event of the gate. A `copy_file_range` at the former end of an idle file that has grown gives `EIO`, once for each thread within 5 s (T223).

**What remains.** Files with pages are renewed however many there are, because an expiry can lose a [direct read into a mapping](n16-read-into-mapping.md). `TestIdlePageCachesBeyondTheLimitAreNotRenewed` is an expected failure, and no limit refuses an `open`.

**Tests.** `TestIdleCachesBeyondTheLimitLapseUntilTheirNextUse`, `TestIdleFileBeyondTheLimitShowsRemoteAppends` and `open_files_stall_mount.py`.
