# T461: a failed marker directory triggered no alert

**Found by** an independent test. The node acknowledged no write, and the metrics showed full redundancy.

**Cause.** Each problem of `status` needed a metric and a rule of its own, and many had none.

**Fix.** The leader of the snapshot catalog's range reads the status itself, and exports each problem as `nereid_problems{kind,severity}`. One rule for each severity covers every kind, also a future one.

**Cost.** One status for each scrape of that node, and none without scrapes. The result is one scrape old. Some problems now trigger two alerts.

**Test.** `TestMetricsHaveTheProblemsOfStatus` and `TestAlertRulesFire`.
