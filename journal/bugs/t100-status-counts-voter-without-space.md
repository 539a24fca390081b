# T100: `status` counted a voter that lacked the space to catch up

Found by the developers' reproduction of T13.

**Symptom.** A node had missed more small writes than its disk holds. `status` reported it only as full. After a second node had stopped, calls failed, but the health was `degraded`, which promises a majority in every range.

**Cause.** A voter counted if its node was live and exchanged heartbeats with the leader.

**Fix.** A replica remembers the committed entry or the snapshot that it has refused, and its node reports the range until it has passed that index. It then counts as missing, and `replicas_lack_space` names the node. The metrics of unavailable and under-replicated ranges still rest on liveness alone.

**Cost.** None known.

**Test.** `TestVoterWithoutSpaceToCatchUpCountsAsMissing` in `internal/cluster/monitor`.
