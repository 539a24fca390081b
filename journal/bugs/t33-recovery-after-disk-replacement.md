# T33: a replaced disk blocked a later recovery

Found by an independent test of the operator's procedures.

**Symptom.** `node recover` asked to start a survivor that was running.

**Cause.** The former ID at that address was silent and not decommissioned, so it counted as a node that may hold replicas.

**Fix.** A replaced ID is treated like a decommissioned one: it blocks a recovery only while a range names it.

**Test.** `TestRecoveryIgnoresTheFormerIDOfAReplacedDisk`.
