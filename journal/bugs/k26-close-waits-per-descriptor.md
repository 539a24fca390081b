# K26: in an outage, `close` waited 25 s for each descriptor

**Found by** a fault test. Starting a program took 75 s with four open files.

**Cause.** Each `close` of a file that had been open with `O_RDWR` refreshed its other names, and waited again for the subscribers of its last deferred change.

**Fix.** A publication that outlasts its request is one background task, whose timeout runs from the commit. `close` waits only for those that are running, so all waits end together, and then reports a recorded failure without a request.

**Cost.** None.

**Tests.** `TestCloseAfterFailedTruncationNeedsNoMajority`, `TestCloseOfUnchangedFileNeedsNoMajority`.
