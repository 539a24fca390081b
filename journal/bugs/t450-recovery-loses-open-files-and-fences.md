# T450 to T452: `node recover` lost open files, and left a lost lock unfenced

Found by an independent test of the operator's procedures, on the fix of [U26](u26-recovery-keeps-stale-pins-and-locks.md).

| ID | Symptom | Cause |
|---|---|---|
| T450 | A minute after a recovery from a lagging replica, a pause of 6 s lost 10 of 10 new open files without a name. | The epoch went back, and the client reported the higher epoch that it had passed before. |
| T451 | Another mount got a lock that had gone back, while its former holder wrote for 20 s more. | A pin is the fence of a lock, and the pins of an ended session stayed for 20 s. |
| T452 | 132 of 132 open `O_TMPFILE` files were reclaimed in ranges that had kept their majority. | Their pin round was stuck in the outage, so only the heartbeat protected them, which the recovery deleted. |

**Fix.** Pins of ended sessions no longer have to keep any file.

- The epoch key has a recovery epoch, one session timeout after the end of the last session. No inode is reclaimed until every session has passed it, which a new session does only by pinning its open files. `fsck --repair` leaves that decision to maintenance.
- A recovery of the epoch's range always raises the epoch. It also restarts each session's timeout, or the jump would expire all of them.
- Until the ended sessions are removed, the first lock on a file deletes their pins there.

**What failed.** The first form removed the ended sessions at once. A client relies on its subscriber keys for 8 s after a heartbeat, so a failover in that time could have left its cache stale. Seed 750000119 showed that at 3b9f71ae, through the simulation's own way of ending a live session. The removal now waits for one session timeout (`TestEndOfAllSessionsKeepsTheKeysOfASubscriptionForItsLifetime`), and the simulation omits its check of cached sizes for that long after such an end.

**Limit.** Until that removal, the holder of a lock that went back can still change other files that depend on it, such as the `-wal` file of a database. That takes 11 s.

**Cost.** Reclamation pauses for at least 11 s after a recovery. A lock that has not gone back can be taken again after 11 s instead of 20.

**Tests.** `TestRecoveryRaisesTheEpochAndExpiresNoSession`, `TestLockThatARecoveryLostFencesItsHolder` and `TestEndOfAllSessionsKeepsOpenFilesUntilTheirClientsHavePinnedThem` each failed before.
