# T454: after moves, a chunk with a corrupt fragment was briefly unreadable

Found by seed 856 of the simulation at 5eff448f, and not shown on real processes.

**Symptom.** A fraction of a second after the last fault, with every node running, `fsck` called a chunk unreadable. One member had a corrupt fragment, and two new members had none. Nothing was lost: the chunk was readable about 2.5 s later.

**Cause.** A move completes without a fragment that the reachable members cannot restore, and the former member retains its own. Two moves did so while their sources were paused. Both sources then rejoined the range, each in the other's slot. A reader asked each member only for the fragment of its present slot, and retained fragments return through offers, once a second at best.

**Fix.** If a repeated attempt fails although a majority has responded, the reader asks every node which parts of that chunk it stores, in any slot, and restores the chunk from those (`chunkclient/search.go`). A new method lists the nodes, because a former member may be in no route.

| Rejected | Reason |
|---|---|
| A move waits for a fragment that its source has | The source of the last move had none. A move from a lost node must not wait at all. |
| The descriptor keeps former members | A further change of the descriptor would have to remove them, after all of their retentions have ended. |

**Cost.** Each repeated attempt to read a damaged chunk sends one small request to every node. Other reads send none. The method is new in wire version 5.

**Tests.** `TestReadUsesThePartsOfAFormerMember`, with copies and with fragments. The simulation's tolerance is removed.
