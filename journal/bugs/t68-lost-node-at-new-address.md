# T68: the backup of a lost node exited at a new address

Found by an independent test of the fix of [T19](t19-copy-joins-its-original.md), which caused it.

**Symptom.** After `node recover`, it told the operator to empty the directory, instead of supplying its fragments.

**Cause.** A node that is declared lost is exempt, but an old copy merges no gossip, and so never learned that.

**Fix.** Before it exits, it asks its peers for their record of it.

**Test.** `TestBackupOfALostNodeJoinsAtAnotherAddress` in `internal/cluster/node`.
