# T50: `fsck` ran on after its cluster had stopped

**Found by** independent tests of the operator's procedures.

**Symptom.** An outage during the comparison of replicas left the command running silently for over nine minutes.

**Cause.** The request for a range's first checksum was retried without a deadline. The tester suspected the loop over the other replicas, which is bounded.

**Fix.** The retries end with the client's timeout, counted from the first failure. A single attempt still has no limit, because it reads a whole range. The tester's script now sees exit status 1 after 38 s.

**Cost.** `fsck` no longer outlasts an outage of over 25 s in this phase, as in its others.

**Test.** `TestCompareReplicasFailsInAnOutage`.
