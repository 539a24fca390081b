# T11: an outage of 16 s aborts open transactions

Found by an independent test of the core.

**Symptom.** After a majority had been paused for 18 s, `COMMIT` of an idle transaction gave `EIO`, although no call had failed.

**Cause.** A request counted as abandoned 15 s after its last heartbeat, also if its anchor could accept none. When the range returned, maintenance raced with the next heartbeat. After 40 s the collection of outcomes did the same, and after 50 s the expiry of holds.

**Fix.** A leader does none of the three until it has led for 15 s without a pause (`kvserver/availability.go`). Before an abort it also applies an empty command, which follows any heartbeat that waits in its log.

**Cost.** After a change of the leader, abandoned intents stay for up to 15 s longer.

**Test.** `TestOutageAbortsNoTransaction`.
