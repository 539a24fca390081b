# T501: the scrub of the log stopped a node that the majority needed

Found by an independent test. The [scrub of the log](u48-documents-and-log-scrub.md) had introduced it.

**Symptom.** One of three nodes was down, so the logs kept a small write for it. One sector of that entry was damaged on a second node, which had applied it and no longer cached it. The next scrub stopped that node, and every range was unavailable.

**Cause.** After the scrub, the entries before the damage move from the write-ahead log into rows. That read treated any damage as the loss of the store. The same read follows the ordinary growth of the log.

**Fix.** If the damaged entry is applied, the replica truncates its log through it, and the node continues.

**Cost.** A member that lacks the entry gets a snapshot if this replica leads.

**Limits.** The node still stops for damage beyond the parity in an entry that it has not applied, in the log of a replica that lacks rows, or in a record of a delegation. It also stops if a start, or the catch-up of a member, reads the entry first, as it always has.

**Test.** `TestScrubKeepsTheMajorityAfterDamageOfAnAppliedEntry`. The independent script passes.
