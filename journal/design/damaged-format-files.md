# A damaged format file stops a node for good

A lead of an independent test of disks.

**Symptom.** With a zeroed `NEREID-FORMAT`, or without Pebble's `marker.format-version.*`, a node exited at each start instead of rejoining.

**Cause.** Neither error counted as corruption.

**Fix.** Both do, so the node gives up its store once its ranges have answered without it.

**Test.** `TestNodeWithADamagedFormatFileRejoins` in `internal/cluster/node`.
