# K40, K41: intermittent failures of the disk tests

Found by CI.

| Test | Cause | Fix | Forced by |
|---|---|---|---|
| `TestOldRecordsDoNotPinTheWriteAheadLog` | The segments were released. Spares were reused last in, first out, so the oldest file kept its name until the stack happened to empty. At e840ad4 the loop took 399 to 555 of its 1,000 rounds in 48 runs, with a long tail. | The oldest spare is reused first. | `TestEverySpareIsReused` |
| `TestClusterSurvivesAnotherProgramFillingItsSharedDisk` (2 of 30 runs) | A leader refused a create from gossip that predated the deletion, while `status` had read a newer cache. | The leader asks the node before it refuses. That costs one call per refused write. | `TestFreedNodeIsNotFullBeforeItsRecordSpreads` |
| The same test | A ballast from a larger disk frees more than the reserve of the smaller one. | A ballast of another length is replaced. | `TestBallastShrinksOnASmallerDisk` |
| `TestIdleEngineFreesDeletedKeys` | Pebble computes the garbage of a new table in the background. A pass that came first found none, and the next was the last. | A pass waits for the statistics. | `TestCompactDeletionsWaitsForTheStatisticsOfNewTables` |
| `TestClusterRecoversFromReachingItsCapacity` | Probably [K32](k32-repeated-write-keeps-disks-full.md), which has the same symptom. The failure itself did not recur in 15 runs of the refused commit. | See there. | `TestRepeatedWriteThatCannotFitLeavesTheSpaceToOthers` |
