# U35: no quota was updated while a metadata range was unavailable

Found by an independent test, which killed two of five nodes, one of them the leader of the system range.

**Symptom.** A project in an available range took 40 MiB at 1 MiB/s, with a limit of 5 MiB. Freed space did not count either.

**Cause.** The last report of each range was only in the coordinator's memory, and a new one published no usage until it had them all.

**Fix.** The coordinator stores the usage of the projects in each range, and uses that for a range without a report. Splits and merges move counters between ranges, so a stored report is replaced only by reports that cover all of it. After an upgrade there is none, and the stored usage stays until every range has reported once.

**Rejected.** The sum of the available ranges is no lower bound: after a split, one half has the counters of the other, which can then be negative. The stored total plus the changes since the election would lose the writes during that election.

**Cost.** Two more scans of the system range in each round, and one more row for each range whose projects have changed.

**Tests.** `TestNewCoordinatorEnforcesQuotasWhileARangeIsUnavailable`, `TestStoredReportIsReplacedOnlyAsAWhole`, `quota_unenforced_in_partial_outage.py`.
