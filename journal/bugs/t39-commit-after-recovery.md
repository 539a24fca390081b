# T39: a transaction commits after a recovery without its bytes

**Found by** an independent test of the operator's procedures. `nereid write` had staged 32 MiB when a majority was lost. After `node recover` it exited with 0, and the file gave `EIO` for good.

**Cause.** A commit trusted the acknowledgements of its intents, which a recovery can void.

**Fix.** A staging records the recovery number of each group in which it stores. If its first acknowledgement is over 2 s old, it reads those numbers again before each attempt to commit, and aborts if one has risen (`content/stage_recovery.go`).

The first version checked only once. An independent test showed that a commit that began just before the outage was then retried until the recovery let it through.

**Limit.** An attempt that the survivor's log already holds is committed by the recovery, like an acknowledged write. Its bytes can be lost, and `fsck` then reports the file.

**Cost.** Such a commit needs one more round trip, and a majority of each range that holds its bytes. It also fails after a recovery that has kept them.

**Tests.** `TestRetriedCommitDoesNotNameBytesThatARecoveryHasLost`, `TestTransactionDoesNotCommitBytesThatARecoveryHasLost`.
