# T40: a recovered range never became empty

Found by an independent test of the operator's procedures.

**Symptom.** After `node recover` under load, a decommission waited for good for sealed ranges of about 30 bytes.

**Cause.** The recovery unmarks chunks without the state machine, so the size of the range kept 2 bytes for each. Lost rows stayed in it too.

**Fix.** The size of every recovered range starts as an estimate, which its leader corrects with one scan.

**Test.** `TestRecoveredRangeIsEmptyOnceItsChunksAreDeleted`.
