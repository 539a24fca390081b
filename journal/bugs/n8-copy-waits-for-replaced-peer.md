# N8: a moved node waits for a peer that has left

Found by an independent test of the operator's procedures.

**Symptom.** A node's directory was moved to another disk while another node was decommissioned. The moved node's replicas stayed stopped for good, although every current peer was up.

**Cause.** A copy waited for every peer of its stored descriptors.

**Fix.** It also starts once every member of the newest descriptors that it has heard of has answered. Merely skipping the removed peer would be wrong: its successor may be the only node that saw the copy's later writes.

**Cost.** None known.

**Tests.** `TestMovedDirectoryDoesNotWaitForAPeerThatHasBeenReplaced` and `TestCopyWaitsForTheSuccessorOfAReplacedPeer` in `internal/cluster/node`.
