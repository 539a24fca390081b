# T39: a transaction commits after a recovery without its bytes

**Found by** an independent test of the operator's procedures. `nereid write` had staged 32 MiB when a majority was lost. After `node recover` it exited with 0, and the file gave `EIO` for good.

**Cause.** A commit trusted the acknowledgements of its intents, which a recovery can void.

**Fix.** A staging records the recovery number of each group in which it stores. If its first acknowledgement is over 2 s old, it reads those numbers again before it commits, and aborts if one has risen (`content/stage_recovery.go`).

**Limit.** A recovery between that check and the commit is like one just after the commit: the bytes are lost, and `fsck` reports the file.

**Cost.** Such a commit needs one more round trip, and a majority of each range that holds its bytes. It also fails after a recovery that has kept them.

**Test.** `TestTransactionDoesNotCommitBytesThatARecoveryHasLost`.
