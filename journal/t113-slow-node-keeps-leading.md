# T113: a node with a slow link keeps its ranges

**Found by** an independent test of the core, which reported calls of 9 to 19 s with one node limited to 100 to 200 kB/s, or delayed by 0.2 s. **It is open, and no fix was tried.**

**Cause.** A node gives up its leadership for a slow disk or a wrong clock, and loses it after a silence. A slow link is none of those, because heartbeats still arrive.

**Next step.** Such a node finds most of its peers [overloaded](k34-overload.md), and they do not, so it could avoid leadership. But the nodes notice a general overload at different times, and would all transfer their ranges to the last one. The heartbeats must carry the round trips, as they do the latency of syncs.

**Test.** `TestLeaderWithASlowLinkStallsNoWrite` is the expected failure. In virtual time, 32 writes of 16 KiB take over 5 s, also after 20 s.
