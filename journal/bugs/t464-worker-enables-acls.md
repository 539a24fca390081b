# T464: a worker's credential could run `acl enable`

**Found by** a reading of the code. Root on any worker could make this irreversible change of the whole cluster.

**Cause.** Only the command checked for root. The nodes took the setting for an ordinary key.

**Fix.** The nodes require the admin or the node role for that key, as for quotas and snapshots.

**Test.** `TestOnlyAdministratorsAndNodesEnableACLs`.
