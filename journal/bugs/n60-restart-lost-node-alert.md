# N60: `restart`, a forgotten node, and a missing alert

Found by an independent test of the operator's procedures.

## How it showed

`node restart` ran the former program after it was renamed. `status` did not report a lost node at an address that was once decommissioned. No critical alert fired when all nodes of a range were down.

## Cause

`/proc/self/exe` follows the running file. Any decommissioned ID accounted for its address. Only live replicas reported an unavailable range.

## Fix

A node records at its start the path by which it was started. A lost ID is reported unless it is itself decommissioned or replaced. Every node exports `nereid_ranges_unavailable` from its routes, and the alert also fires if no node exports anything.

## Test

`TestRestartRunsTheProgramThatIsNowAtItsPath`, `TestNodeIsReportedLostAtAnAddressThatWasOnceDecommissioned` and `testdata/alerts_test.yml`.
