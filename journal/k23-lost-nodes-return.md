# K23: lost nodes that reach only each other

Known since [the first recovery](lost-majority.md). Still open.

**Symptom.** After `node recover`, two lost nodes of a range return, and reach each other but no survivor. They serve the old data.

**Why it stays.** They were silent during the recovery, so their disks and all messages that they receive are the same as if the survivor had died and nobody had run it. That majority must serve. A client that has used the recovered range is refused by them, because its requests name the recovery. A new client that reaches only them has no such evidence.

**Test.** `TestLostNodesThatReachOnlyEachOther` in `internal/cluster/lifecycle`, an expected failure.
