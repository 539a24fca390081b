# U41: the failure of a hot file's leader stalls a write for over 2 s

**Open.** Found by a measurement in virtual time after a01afe0, which moved the subscriptions of files with 32 or more subscribers to lease proxies: 2.1 to 2.9 s, against the promised 2.

**Measured again,** in virtual time with three nodes. Without an expiry margin, the isolation or crash of the leader stalled an append for 1.8 to 1.9 s. If the subscribers have a margin, as mounts with mapped pages do, it took over 2 s in 200 of 200 runs, and at most 2.13 s.

**Probable cause.** The failed leader is also a lease proxy. The writer waits for that proxy's subscription and its margin to end, and the election adds to that wait.

**Not measured again:** [a write with 2,000 subscribers](../design/mount-upkeep.md) that took 33 s before the proxies, and sessions that expired without a fault under [hot reads](t229-hot-file-reads-fail.md), 13 in one run and 140 in another. Their clients may have lacked processor time. Neither has a test.

**One attempt has failed, and was not kept.** A proxy refused subscribers with a margin while its own node led their range, and ended its own margin. The append still took 2.05 to 2.09 s in six runs, against 1.85 to 1.90 s without a margin. The keys showed a second cause. A subscriber with a margin registers at once, and keeps that key when it moves to a proxy. The next leader must wait for each such key and its margin, because a proxied subscriber does not answer it.

**Left to try.** With that change, let a proxy tell a new leader which clients it serves. Deleting the keys would also do, but a subscriber whose proxy fails would then have no margin until it has registered again. That risks a stale mapping to save 0.1 s.

**Expected failure.** `TestFailedLeaderOfMappedFileCausesNoLongStall`.
