# K23: lost nodes that reach only each other

Known since [the first recovery](../design/lost-majority.md). Narrowed, and still open.

**Symptom.** After `node recover`, two lost nodes of a range return, and reach each other but no survivor. They serve the old data.

**Change.** A client that had used a recovered range was refused by them, but its evidence helped nobody else. It now names that range when it asks for a route, which it does at every node once the survivors are silent. A node with an older route then serves no request (`gossip/missed_recovery.go`). The first attempt did nothing, because a client kept the old route while a survivor answered there. It now refreshes such a route.

The claim retires no store and is not saved, because a client can be wrong. It is dropped if the node knows of the loss, or reaches a recovered replica or all old ones. A read-only client's claim is ignored, as is any on a node that was confirmed on a copy after the recovery: a mount that outlived the restore of an earlier backup would stop that cluster. At first that exempted every node that had ever been moved. A recovered descriptor now has the time of its recovery, in 9 bytes.

**Cost.** One atomic load per frame on a node. After a rollback of all machines to before a recovery, an old mount stops the nodes while the recovered replicas' nodes are down.

**Why the rest stays.** The lost nodes were silent during the recovery. Until such a client calls, their disks and all messages that they receive are the same as if the survivor had died and nobody had run it. That majority must serve.

**Tests.** `internal/cluster/lifecycle/lost_nodes_test.go`. `TestLostNodesThatReachOnlyEachOther` is an expected failure.
