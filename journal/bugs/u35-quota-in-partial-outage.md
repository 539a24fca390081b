# U35: no quota is updated while a metadata range is unavailable

**Open.** Found by an independent test, which killed two of five nodes, one of them the leader of the system range. A project in an available range then took 40 MiB at 1 MiB/s, with a limit of 5 MiB. Freed space does not count either. If the system range keeps its leader, the limit holds.

**Cause,** as the tester read it. A new coordinator (`fs/quota/coordinator.go`) publishes no usage until it has read every metadata range.

**No fix has been tried.** Candidates: publish the sum of the available ranges as a lower bound, or store the last usage of each range in the system range.

**Expected failure.** `quota_unenforced_in_partial_outage.py`.
