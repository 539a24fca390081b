# T241: after `node recover`, an acknowledged snapshot had later contents

Found by an independent test of the operator's procedures.

**Symptom.** A replica of the system range was killed during `snapshot create monday`, which succeeded. After the loss of the two others and a recovery, `monday` was `ready`, and 8 of its 12 files had bytes from after the command.

**Cause.** The survivor's catalog still had the snapshot as `CREATING`, so the coordinator made another attempt. A scheduled snapshot that the survivor lacked would likewise have been created again under its name.

**Fix.** The first command of the recovered range sets a field of the catalog's key. Every reader then sees the unfinished creations as failed, and the schedule skips the current hour, day and week. The next change of the catalog stores that, and clears the field.

**Rejected.** Keeping the snapshot that the ranges have persisted: only the lost replicas knew whether its barrier had held.

**Cost.** A scheduled snapshot that was due during the outage is not created.

**Test.** `TestRecoveryCreatesNoSnapshotAgain`.
