# T19: a restored backup joins its original

Found by an independent test of the operator's procedures.

**Symptom.** The backup of a cluster was started at other addresses, as a test. Its nodes dialed the originals, were found stale, joined as new nodes and took replicas. Stopping the test left over 100 ranges without a majority.

**Cause.** A node dials its stored peers, and nothing checked whether its own ID was in use.

**Fix.** A node that starts at another address than its last one first asks there. If its own ID answers, it exits before it contacts any peer.

That left the copy of a node that is down. Nothing tells it from a node that was restored on another machine in order to rejoin, but only joining does harm. The identity therefore keeps the former address until the node's ranges have continued with it. If the store is found stale before then, the node exits and says to empty it. A node that `node recover` has declared lost still rejoins, because it supplies chunks.

**Cost.** Up to 3 s at the first start at a new address. An outdated node at a new address needs the operator. The current copy of a stopped node is a move, byte for byte, and is accepted.

**Tests.** `TestCopyAtAnotherAddressStartsOnlyWithoutItsOriginal`, `TestCopyAtAnotherAddressDoesNotJoinWhileItsOriginalIsDown` and `TestBackupThatRunsAtOtherAddressesStopsNoOriginal` in `internal/cluster/node`.
