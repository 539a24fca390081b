# T19: a restored backup joins its original

Found by an independent test of the operator's procedures.

**Symptom.** The backup of a cluster was started at other addresses, as a test. Its nodes dialed the originals, were found stale, joined as new nodes and took replicas. Stopping the test left over 100 ranges without a majority.

**Cause.** A node dials its stored peers, and nothing checked whether its own ID was in use.

**Fix.** A node that starts at another address than its last one first asks there. If its own ID answers, it exits before it contacts any peer.

**Cost.** Up to 3 s at the first start at a new address. The copy of a node that is down just then is like a moved node with an old disk, and still joins as new.

**Test.** `TestCopyAtAnotherAddressStartsOnlyWithoutItsOriginal` in `internal/cluster/node`.

**Open.** A node that was restored on another machine must join as new, and nothing tells it from the copy of a node that is down. Stopping that copy is the loss of one node. `TestCopyAtAnotherAddressDoesNotJoinWhileItsOriginalIsDown` is an expected failure.
