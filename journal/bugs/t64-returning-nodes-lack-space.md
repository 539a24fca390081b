# T64: nodes that returned after a recovery lacked the space to hand over their chunks

Found by an independent test of the operator's procedures.

**Symptom.** Three of six nodes at 55% were declared lost, and returned with their disks. They filled up, and 82 chunks stayed unreadable.

**Cause.** A node copied each part from its retired store to the new one on the same disk, and freed the retired store only as a whole.

**Fix.** If the new store can use less than 55% of the disk, or is full, the node frees each retired part once the voters can restore its chunk or its key is gone. It does not wait for the replacement of its former replicas. The copy of a needed part may use half of the reserve, whereas a backfill stops at a quarter, so the refill cannot take the space that the next part needs.

The first two attempts still staged each part in the new store, to decode the others from it. Copies for ranges without a member took the space that placement needs to add one. With those skipped, concurrent copies left no space for any decoded part in one run of 30. The parts are now decoded from memory.

**Cost.** On such a disk a retired fragment is freed before its chunk has a spare one again.

## Nearly full disks

An independent test of that fix found no progress with 12 MiB available on disks of 400 MiB, and a transfer that stopped with 22 MiB.

| Cause | Fix |
|---|---|
| Placement gave a returning node no replica, for lack of space. | Nodes report the size of their retired stores. A range of file bytes that lacks voters counts it, if no node has the space otherwise. |
| A recovered range has one voter, and the other survivors did not rejoin either, although they retain their fragments. | A former member needs no space. The range waits while it is busy, so that no other node takes its slot. |
| As the new store grew past 55% of the disk, the node stopped freeing parts. | It frees them while less is available than the retired store takes. |
| Parts for learners took the reserve, and freed nothing. | Only those for voters may use it, and a part is freed in the pass that has stored it. |

With the first and the third fix alone, 301 of 330 chunks were still unreadable after 80 s. With all four, none was after 50 s, and the retired stores were gone (one run each).

## A transfer that stopped halfway

Another independent test found 43 to 152 chunks unreadable for good on those disks: in 1 of 2 runs with one returning node, 2 of 2 with two, and 1 of 9 with three.

**Cause.** Once the new store could use 55% of the disk, the node waited for the replacement of all its former replicas before it offered another part. No node had the space for those of the metadata ranges.

**Fix.** Only the deletion of the retired store waits for that. With one, two and three returning nodes, every chunk was readable after about a minute (one run each).

**Cost.** Until its former replicas are replaced, a node with ample space also repeats its check of the retired parts, for under half of the time. That was not measured.

**Limits.** A returning node needs half of its reserve.

**Tests.** `TestFullNodesThatReturnAfterARecoveryRestoreChunks`, `TestReturningNodesRestoreChunksWhileTheirFormerIDsAreVoters` and `TestNodesThatReturnWithOnlyTheirReserveRestoreChunks` in `internal/cluster/lifecycle`, `TestFullSurvivorsRejoinRecoveredRangesBeforeOtherNodes` in `internal/cluster/placement`, and `full_nodes_hand_over_nothing` in `make known-bugs`.
