# T117: a test expected atomic appends of a local filesystem

**Found by** CI: `TestCasesReportMetricsAndRemoveTheirFiles/append` reported "the log ends 88 bytes into the record at offset 12200".

**Cause.** The test was wrong. It ran the benchmark `append`, whose readers require whole records, in a temporary directory on ext4. `generic_perform_write` raises the size after each page, and a buffered read takes no lock, so a read can end inside a record. It failed 8 of 1,500 repetitions, each time at a multiple of 4,096.

**Fix.** The three tests that run this benchmark with readers now run it on a mount (`createCaseDirectory`). The benchmark's check, its workload and the tests' assertions are unchanged. The benchmark `tail` accepts any prefix, and needs no mount.
