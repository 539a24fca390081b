# N45: a stalled data drive fails reads

Found by an independent test of disks and recovery.

**Symptom.** With `--engine-directory` and one stalled data drive, reads gave `EIO` although two copies were healthy.

**Cause.** A late read moved from a follower to the leader, and never away from it. The leader's log was on the healthy device, so it kept its ranges.

**Fix.** After 1.2 s without progress, the client also fetches the bytes from the other replicas, takes the first answer, and avoids the late node for 5 s. A request for the keys alone no longer waits for response memory, which the stalled reads hold. The node keeps its leadership, because neither a commit nor a write quorum needs its drive.

**Open.** An independent test of this fix got `EIO` from a read of 4 MiB at 2.5 Mbit/s. It fails in about two of five runs, also before this fix and with the further copies suppressed. The suspected cause is the move from a follower to the leader, which abandons bytes that are already in transit.

**Cost.** A read that is slow for another reason can fetch its bytes up to three times.

**Test.** `TestReadAvoidsLeaderWithStalledDataDrive`.
