# N49, K33: a dead mount's locks outlast 15 s

N49 was found by an independent test of the store, and K33 in the design notes.

**Symptoms.** With 40,000 open files, the last lock ended after 41 s. With pins in an unavailable range, a lock in a healthy one never ended. One unavailable session group stopped the expiry of all sessions.

**Causes.** One task released all pins of all ended sessions in inode order, 32 at a time. An epoch ended only after every session group had been read.

**Fix.** Each ended session is a task, and each range proceeds by itself. It first reads the lock tables in batches and releases the locks, and then the other pins. After 2 s, an epoch ends without an unavailable session group and records that in the epoch key, so that group's sessions get their full timeout after the outage.

**Not changed.** While a session group is unavailable, no unlinked file is deleted, because one of its sessions may have it open. That delay is permitted.

**Tests.** `TestLocksOfDeadClientEndBeforeItsOtherPins`, `TestLocksOfDeadClientEndDespiteUnavailableRange`, `TestUnavailableSessionGroupAffectsOnlyItsSessions`.
