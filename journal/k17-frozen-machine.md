# K17: a frozen machine applies a change twice

**Found by** the developers, by reasoning. A hypervisor can freeze a machine and hide the pause from its clocks.

**Cause.** A client that got EXPIRED within 30 s of its first attempt concluded that none had committed, because an anchor keeps outcomes for 40 s, and sent the transaction again under a new ID. After a hidden pause, the first attempt may have committed and been forgotten.

**Fix.** The client repeats the transaction only if no earlier attempt can have had an effect: each was not sent, or was refused as misrouted and concerned one group. Otherwise the call fails with an unknown outcome. The node's timestamps are no evidence, because an ID that was stale from the start looks the same.

**Cost.** A call whose ID was already 40 s old, and which also meets a failover, gives EIO.

**Still open.** After such a pause, a client or a leader can serve stale reads for the rest of its lease, up to 0.63 s. Its state is identical to that of a machine that never paused, so only a round trip for every read could exclude that.

**Tests.** `TestExpiredRequestIsRepeatedOnlyIfNoAttemptCanHaveCommitted`. `TestLeaderWhoseClockHidesAPauseServesNoStaleRead` is an expected failure.
