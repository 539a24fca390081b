# T242: a credential that a clone issues has access to the original

**Open.** Found by an independent test. A worker joined with a token of a clone, and was revoked there. It then wrote a file in the original, whose `credential list` lacked it until that use.

**Cause,** as the tester read it. `markRestored` (`cluster/identity/restore.go`) changes only the cluster ID. The clone signs with the original's CA key, and a new client adopts the cluster ID of any node that answers. A clone refuses `replace-ca`.

**No fix has been tried.** Candidates: put the cluster ID of the issuer in each new certificate, and refuse that of a clone; or give a clone its own CA.

**Expected failure.** `clone_credential_writes_original.py`.
