# T502: `node decommission` ignores the parts that a former member retains

Found by an independent test.

**Symptom.** Two fragments of a chunk are corrupt, and the node of a third is down until it is replaced. The operator starts that node, decommissions it at once, and kills it. The command succeeded, and `fsck` then reported `unreadable bytes`. It showed in 3 of 3 runs, and not after a pause of 15 s. Starting the node again restored the file, so the bytes were lost only with its disk.

**Cause.** The command counted replicas. A node without any can still retain parts that it has yet to return. `fsck` does not wait for a stopped node that is decommissioned ([T500](t500-fsck-unreadable-while-node-is-down.md)).

**Fix.** The command calls `DecommissionWithoutLoss`, which adds a step after the last replica has moved. `--accept-data-loss` omits it.

- A running node reports the bytes of the parts that it holds and does not know to be corrupt, and of the retired stores that the cluster may need. The command waits for 0. The node already ends each retention that no range needs, so the report asks no voter. A chunk that is lost for good delays nothing: the successor fetches an intact part, and that fetch marks a corrupt one. After 90 s without progress the command fails.
- A node that is down cannot report, so the command fails if any chunk is unreadable. It also cancels the decommission, so that `fsck` names the node, and the command finds it again.

| Rejected | Reason |
|---|---|
| The count of unreadable chunks for a running node too | It lags, and one chunk that is lost for good would block every decommission. |
| A field of each assessment | Every poll of a drain would scan the index, and the requests of the simulation would change. |

**Cost.** The command waits for the node's next review of its retentions. A retained fragment whose successor is down fails the command after 90 s, unless that voter returns or is replaced. An unreadable chunk blocks the decommission of any stopped node, also an unrelated one. The method is new in wire version 5.

**Limits, by reading.** The count of unreadable chunks omits a replica that has just restarted or split, until its first pass. A retired store counts only after its first offer since the start. The simulation runs `Decommission` without the new step.

**Tests.** The five `TestDecommission` tests in `payloadserver/former_member_test.go`. The script of the find showed the bug in 1 of 1 runs before the fix, and in 0 of 3 after it.
