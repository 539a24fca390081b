# U31: each failed start added 16 MiB of log

Found by an independent test of durability.

**Symptom.** 60 starts on an occupied port added 960 MiB. Under systemd that is 28 GiB an hour.

**Cause.** Each start begins one segment and prepares another. The log releases only a prefix, and the oldest attachment holds that back until the replicas run.

**Fix.** After its replay, a start deletes the segments that have no frame, and those just before the flushed checkpoint that have no attachment. It follows the chain of frames backward, and deletes a segment only if that chain is unbroken from its first frame to its last. A scan that merely finds no attachment would be wrong: a start on a full disk punches out the frames around the attachments that are in use. The 60 starts now add 24 MiB.

**Rejected.** Listening before the store opens would fix only the occupied port.

**Cost.** A start reads up to five segments more, of 8 MiB by default.

**Tests.** `TestFailedStartsKeepTheLogBounded`, `TestPruneKeepsASegmentWithPunchedFrames`.
