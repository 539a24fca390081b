# K29, N48: a distant client's transactions starve

K29 was found in the design notes, and N48 by an independent test of the store.

**Symptom.** With a longer round trip than its rivals, a rename onto a contested name, or even an unlock, gave `EIO` after 28 s on a healthy cluster.

**Cause.** Transactions are optimistic, and a faster client changed the key between each read and its commit.

**Fix.** After three conflicts, or one after 100 ms, the client **reserves** the contested key at its leader (`fs/contention.go`, `kvserver/reservation.go`). Reservations and the other transactions that change the key then pass in the order of their arrival. A reservation ends with its commit or its call, or after 1 s, which doubles up to 4 s for a call that needs longer. It only delays, so it is not replicated.

**Regression.** An independent test of this fix paused a client that had 256 reservations queued. Each was granted for 1 s, so another mount's rename gave `EIO`. An expiry now refuses all queued reservations of the key, and only live clients repeat theirs (`TestQueuedReservationsOfPausedClientsExpireTogether`).

**Limit.** A transaction that is anchored in another range does not wait, because it holds locks that the reserving one may need.

**Replacements.** `Client.WriteFile` and `BeginReplace` still starved, because their link was anchored at the new inode, and only a key of the anchor can be reserved. It is now anchored at the directory. On real processes, with a round trip of 10 ms and three rivals, a call takes 0.3 s.

**Cost.** A contested key changes at the pace of its slowest contender, and one that dies stops it for the rest of its reservation.

**Tests.** `TestDistantClientLocksBesideBusyClient`, `TestDistantClientRenamesOntoContestedName`, `TestDistantClientReplacesContestedName`, `TestReservationOfCrashedClientExpires`.
