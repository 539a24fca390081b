# T242: a credential that a clone issues has access to the original

**Found by** an independent test. A worker joined with a token of a clone, and was revoked there. It then wrote a file in the original, whose `credential list` lacked it until that use.

**Cause,** as the tester read it. `markRestored` (`cluster/identity/restore.go`) changes only the cluster ID. The clone signs with the original's CA key, and a new client adopts the cluster ID of any node that answers. A clone refuses `replace-ca`.

**Fix.** A certificate that a clone issues at a join names that clone, and keeps the name through renewals. Another cluster admits it only if its registry already has the credential, as that of a restore of the clone does.

**Rejected.** A clone with its own CA could not use the credentials that it shares with its original.

**Limits.** Credentials that a clone issued before the fix have no name. A node of a clone still holds the CA key.

**Test.** `TestCredentialOfACloneHasAccessOnlyToItAndItsRestores` and `clone_credential_writes_original.py`.
