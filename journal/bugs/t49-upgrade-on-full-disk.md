# T49: an upgrade on a full disk exited

**Found by** independent tests of the operator's procedures.

**Symptom.** If another program had filled the disk, the first start after an upgrade failed with `ENOSPC`, although the ballast existed.

**Cause.** The new format version was written past the wrapper that deletes the ballast.

**Fix.** It is written through that wrapper. The other steps of the upgrade already tolerated a full disk. There is no cost.

**Test.** `TestUpgradeUsesTheSpaceOfTheBallast`.
