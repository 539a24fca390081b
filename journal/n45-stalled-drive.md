# N45: a stalled data drive fails reads

Found by an independent test of disks and recovery.

**Symptom.** With `--engine-directory` and one stalled data drive, reads gave `EIO` although two copies were healthy.

**Cause.** A late read moved from a follower to the leader, and never away from it. The leader's log was on the healthy device, so it kept its ranges.

**Fix.** After 1.2 s without progress, the client also fetches the bytes from the other replicas, takes the first answer, and avoids the late node for 5 s. A request for the keys alone no longer waits for response memory, which the stalled reads hold. The node keeps its leadership, because neither a commit nor a write quorum needs its drive.

**Open.** An independent test of this fix got `EIO` from a read of 4 MiB at 2.5 Mbit/s. It fails in about two of five runs, also before this fix and with the further copies suppressed. The suspected cause is the move from a follower to the leader, which abandons bytes that are already in transit.

In about 4% of the runs of its test, a read takes 2.2 or 2.4 s instead of under 2 s. The cause is not established; 2.2 s would fit the delay of the second request plus that of `payloadclient.Restore`. The bound of 2 s is an expected failure, and so is the timeout of the read in about 1% of the runs of `TestTransfersOnSaturatedLinkOutlastTheTimeout` (T29).

**Cost.** A read that is slow for another reason can fetch its bytes up to three times.

**Test.** `TestReadAvoidsLeaderWithStalledDataDrive`.
