# N52: an unreadable sector is not repaired

Found by an independent test of disks, with a faulty block device.

**Symptom.** One unreadable sector of a table on each of three nodes stopped the cluster, although the parity covers four.

**Cause.** The repair read through the page cache, where one bad sector fails its whole folio: 32 sectors in that test.

**Fix.** It reads the table and its parity with direct I/O, one sector at a time.

**Cost.** The repair of a table has no read-ahead.

**Test.** `TestRepairReadsAroundABadSectorWithoutThePageCache` in `internal/storage/engine`.
