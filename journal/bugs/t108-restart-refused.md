# T108: a drain was refused although every node ran

Found by a review, after an independent test had once seen `node restart --all` refused under load. That run left no evidence, so its cause is not confirmed.

**Symptom.** The command asked to start the node that it had just restarted.

**Cause.** The assessing node asked only the peers that gossip listed as live, and gossip lags behind a return.

**Fix.** It asks every peer that is not lost.

**Cost.** One more call for each unreachable peer. Not measured.

**Test.** `TestDrainCountsAReturnedNodeThatGossipListsAsUnreachable` in `internal/cluster/lifecycle`.
