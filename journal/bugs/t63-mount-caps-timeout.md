# T63: a mount ignored a `timeout` above 30 s

**Found by** an independent test of [N65's fix](n65-wait-and-timeout.md), also at e840ad4. With `timeout = "120s"`, a write gave `EIO` after 30 s of an outage.

**Cause.** The mount bounded each request by a constant.

**Fix.** That bound follows the setting. It is still 30 s by default.

**Cost.** A killed process waits as long for a change in progress.

**Test.** `TestRequestWaitsForLongStoreTimeout`.
