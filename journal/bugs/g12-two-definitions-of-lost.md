# G12: `status` and `node recover` disagree on which node is lost

**Symptom.** `TestRecoverAfterLossOfTwoDisks` failed 7 of 40 runs on a loaded machine. Each time, `recover` refused a node that `status` had just called lost.

**Cause.** `status` called a node lost once another ID answered at its address. `recover` asked only the gossip of each survivor, which learns of the new node a moment later. A starting node also counted every failed peer as live for 1.5 s, because it granted an old suspicion the time for a refutation.

**Fix.** The status, the planner and the node that stores the declaration all apply `gossip.Member.ApplyResponder`. The first gossiped record of a peer gets no time for a refutation. Making `status` use only gossip was rejected: it asks one node, and `recover` asks all.

**Tests.** `TestRecoveryAcceptsReplacedNodesAsSoonAsTheStatusCallsThemLost` and `TestStartingNodeDoesNotReportLongFailedPeersAsAnswering` each failed 10 of 10 runs without the fix. With it, the acceptance test passed 40 of 40 runs.
