# G3 and G4: wrong answers of `top` and `status`

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| During 630 writes/s of 4 KiB, `top` showed about 24 requests/s, and 0 or 4 MB/s in turns | Records bypass the range requests, so only their checkpoints counted | The holder marks the first send of each record, which counts. Checkpoints are marked, and do not. | `TestActivityCountsEachDelegatedWriteOnce` |
| "Clients: 0" with live mounts | One node counts. The result was 0 while it was new, silent, or unable to read a session group within 2 s. | No count is "unknown" | `TestSessionCountIsCorrectOrUnknown` |
| Degraded chunks during a rebalance | A learner reported what it had yet to copy | Only voters report | `TestRebalancingOntoNewNodesLeavesStatusHealthy` |
| A joint configuration was judged by the union of its voters | A second copy of the formula | Package `quorum` | `TestJointRangeNeedsAMajorityOfEachConfiguration` |

Counting a third of each record at each node was rejected, because a holder usually sends it to only two. The range's leader may be the one that it omits.

With 600 MB on six local nodes and three added ones, 7 of 150 reports had `chunks_degraded` before the fix, and none after it. None had the *health* "degraded", so if that was what the large run showed, its cause is unknown. A disk that the copies saturate would give `disk_slow`.

**Overload.** With 64 writers on 12 local nodes, five of them with slower links, 15 of 16 reports had `node_overloaded` for the network, and none had another problem. With CPU quotas instead, two of four reports named the processor, and one had `disk_slow` while no node reported any pressure.
