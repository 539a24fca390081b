# K17: a frozen machine applies a change twice

**Found by** the developers, by reasoning. A hypervisor can freeze a machine and hide the pause from its clocks.

**Cause.** A client that got EXPIRED within 30 s of its first attempt concluded that none had committed, because an anchor keeps outcomes for 40 s, and sent the transaction again under a new ID. After a hidden pause, the first attempt may have committed and been forgotten.

**Fix.** The client repeats the transaction only if no earlier attempt can have had an effect: each was not sent, or was refused as misrouted and concerned one group. Otherwise the call fails with an unknown outcome. The node's timestamps are no evidence, because an ID that was stale from the start looks the same.

**Cost.** A call whose ID was already 40 s old, and which also meets a failover, gives EIO.

**Still open.** After such a pause, a client or a leader can serve stale reads for the rest of its lease, up to 0.63 s.

**No fix keeps a cache.** Take two runs in which a machine has a valid lease. In the second it is frozen, its lease expires elsewhere, another client's write returns, and it resumes before any message arrives. Its memory and all its clocks are the same in both, so it answers a read alike, and one answer is stale. There are two ways out:

- The writer waits until the frozen machine answers. A dead machine never does, so one failure would block writes for good.
- Every read asks a majority. That removes all leases, so each path component would cost a round trip to a leader and one to its followers. It also cannot cover mappings, programs and `sendfile`, because the kernel uses a cached page without a request ([page-cache.md](../design/page-cache.md#what-the-kernel-does-not-allow)).

The second was tried: every read used ReadIndex, and leaders lent no lease. The test of the frozen leader then passed. On real processes, in three alternating runs on a shared machine, these were the medians for a path of four components:

| Call | With leases, ms | Without |
|---|---|---|
| `stat` | 0.39 to 0.43 | 7.6 to 10.2 |
| Open, read 4 KiB and close | 0.87 to 1.27 | 15 to 24 |

It was not kept, because a frozen machine would still answer wrongly: `stopped_mount_stale_mapping.py` showed a stale page with that build too.

**Tests.** `TestExpiredRequestIsRepeatedOnlyIfNoAttemptCanHaveCommitted`. `TestLeaderWhoseClockHidesAPauseServesNoStaleRead` is an expected failure.
