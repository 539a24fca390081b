# T34: the units' start timeout ended a verification

Found by an independent test of the operator's procedures.

**Symptom.** A node that [reads all its file bytes](n6-mixed-restores.md) is not ready meanwhile, and starts over when it is killed. This was shown with signals; systemd itself was not run.

**Cause.** The units allowed a start 10 minutes, whatever the size of the disk.

**Fix.** They have no start timeout. A start that hangs on a dead drive is therefore not killed either.

**Test.** `TestUnitsLetANodeVerifyItsDiskAtTheStart`.
