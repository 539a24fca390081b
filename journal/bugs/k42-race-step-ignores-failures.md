# K42: `make race` passed with failed tests

Found by a reading of the CI's output.

## How it showed

22 of 831 tests did not complete under the race detector, and the step passed. Once, a test stuck in its own mount blocked the whole run (K45).

## Cause

The script failed only on a report of the detector. No step had a deadline, and no signal ends a process that waits for a reply of its own mount.

## Fix

A failed assertion, a panic or a timeout fails the step. `scripts/race-exclusions.txt` names the tests that cannot finish when instrumented. `scripts/with-deadline.sh` bounds each step and each instrumented test, and forces the unmount of what remains in its temporary directory.

Cost: the long tests now run to their end.

## Test

A process that accepted a request of its own mount and never answered outlived SIGKILL, and the script freed it.
