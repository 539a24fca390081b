# N45: a stalled data drive fails reads

Found by an independent test of disks and recovery.

**Symptom.** With `--engine-directory` and one stalled data drive, reads gave `EIO` although two copies were healthy.

**Cause.** A late read moved from a follower to the leader, and never away from it. The leader's log was on the healthy device, so it kept its ranges.

**Fix.** After 1.2 s without progress, the client also fetches the bytes from the other replicas, takes the first answer, and avoids the late node for 5 s. A request for the keys alone no longer waits for response memory, which the stalled reads hold. The node keeps its leadership, because neither a commit nor a write quorum needs its drive.

**Reads of 2.2 and 2.4 s** remained in about 4% of the runs of the test. A trace showed that the end of any slow transfer restarted the 1.2 s, even one that had itself waited for the stalled node. Only the answers of the node in question do so now. The test then passed 400 runs. See also [T29](t29-slow-link.md).

**Cost.** A read that is slow for another reason can fetch its bytes up to three times.

**Test.** `TestReadAvoidsLeaderWithStalledDataDrive`.
