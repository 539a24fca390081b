# N45: `status` was healthy while a data drive stalled

Found by an independent test of disks and recovery.

**Cause.** Only the syncs of the log were timed, and with `--engine-directory` those use another device.

**Fix.** The payload store records when each operation on its drive began. Once the oldest has waited 10 s, `status` has the error `drive_stalled`, and so do a metric and an alert. The probe of the version file covers an idle drive.

**Cost.** One allocation and two short locks for each read or write of a payload.

**Test.** `TestStalledDataDriveIsAnError`.
