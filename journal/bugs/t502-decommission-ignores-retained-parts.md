# T502: `node decommission` ignores the parts that a former member retains

**Open, and no fix has been tried.** Found by an independent test.

**Symptom.** Two fragments of a chunk are corrupt, and the node of a third is down until it is replaced. The operator starts that node, decommissions it at once, and kills it. The command succeeds, and `fsck` then reports `unreadable bytes`. It showed in 3 of 3 runs, and not after a pause of 15 s. Starting the node again restores the file, so the bytes are lost only with its disk.

**Cause, by reading.** The command counts replicas. A node without any can still retain parts that it has yet to return. `fsck` does not wait for a stopped node that is decommissioned ([T500](t500-fsck-unreadable-while-node-is-down.md)).

**Left to try.** The node reports the retained parts that it stores intact, that have a key, and that no voter has, and the command waits for those. It must not wait for every retention: that of a corrupt part may never end, and that of a fragment lasts while any voter of its range is down. The decommission of a node that is down should be refused while `status` reports `chunks_unreadable`, unless the operator accepts the loss.

**Expected failure.** `TestDecommissionWaitsForThePartsThatAFormerMemberRetains`.
