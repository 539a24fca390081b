# T44: `RLIMIT_FSIZE` applied to an outdated size

**Found by** an independent test of the mount, also at e840ad4. With a limit of 100,000 bytes, an append of 5,000 to a log that another mount had emptied stored 1,000.

**Cause.** `generic_write_checks` applies the limit to the cached size, without a request. A node without a reader has no subscription, so nothing lowers that size.

**Fix** (`sizelimit.go`). An open or a write with `O_APPEND` reads its caller's limit. If that is finite, the node subscribes to every change, and lowers its size as one with pages does. After an append that raced with the truncation, the mount takes the inode lock to lower it again.

A first version subscribed only to growth, which is the default. Its test passed, because it waited for the size, and the tester's script still failed.

**What remains.** A limit that the mount has not seen: `setrlimit` and a refused write send no request. Subscribing every appender would make each append to a shared log wait for all its mounts, and for 1.7 s after the death of one. That was not built.

**Cost.** One read in `/proc` for each append. Other mounts' writers wait for a limited appender. On an overloaded machine, neither was measurable: the medians of one build varied from 2 to 11 ms.

**Tests.** `TestFileSizeLimitOfAppenderFollowsRemoteTruncation`. `TestFirstAppendUnderNewFileSizeLimitFollowsRemoteTruncation` is the expected failure.

The first test once repeated any attempt that had taken 250 ms. Without that, it failed in 1 of 30 runs whose process was stopped for up to 1.2 s at a time. A new subscription lasts only for the rest of the leader's lease, and a stopped mount cannot act on its end (K15). The test now makes one attempt, and refreshes a node itself only if its subscription has lapsed. Its first form truncated to a size above 0, and so passed with a subscription to growth alone. It now fails with one.
