# N45: a stalled data drive fails reads

Found by an independent test of disks and recovery.

**Symptom.** With `--engine-directory` and one stalled data drive, reads gave `EIO` although two copies were healthy.

**Cause.** A late read moved from a follower to the leader, and never away from it. The leader's log was on the healthy device, so it kept its ranges.

**Fix.** After 1.2 s without progress, the client also fetches the bytes from the other replicas, takes the first answer, and avoids the late node for 5 s. A request for the keys alone no longer waits for response memory, which the stalled reads hold. The node keeps its leadership, because neither a commit nor a write quorum needs its drive.

**Regression.** An independent test of this fix got `EIO` from a read of 4 MiB at 2.5 Mbit/s, because the further copies shared the link with the first. The client now asks for none while a large response has been arriving for over 250 ms, and for 1.2 s afterwards (`rpc/slow_response.go`, `TestReadOnSaturatedLinkIsNotHedged`). On a link that stays saturated, a stalled drive can therefore still fail a read.

**Cost.** A read that is slow for another reason can fetch its bytes up to three times.

**Test.** `TestReadAvoidsLeaderWithStalledDataDrive`.
