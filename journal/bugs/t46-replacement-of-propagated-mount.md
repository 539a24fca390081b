# T46: the replacement of a propagated mount exposed the local directory

**Found by** an independent test of [T18's second fix](t18-remount-exposes-local-directory.md), which caused it. Files landed in the local directory in 3 of 5 replacements.

**Cause.** Below a shared directory that is bound to itself, `mountinfo` lists one mount twice. The replacement took those rows for two stacked dead mounts, and its removal of the upper one removed both.

**Fix.** It removes the visible mount first only if that is mounted on another Nereid connection with the same path.

**Cost.** None.

**Test.** `TestReplacementOfStaleMountsNeverExposesTheLocalDirectory`.
