# T135: calls on a closed Go client took 25 s to fail

**Found by** an independent test of the Go client, as a lead. Five kinds of call each waited for the timeout.

**Cause.** The retry loop took the error of a closed RPC client for a network fault.

**Fix.** That error is permanent, and is reported as `fs.ErrClosed`. A file checks its client before each call. A read that is under way at `Close` can still wait for its timeout.

**Test.** `TestCallsOfAClosedClientFailWithoutATimeout`, which fails without the fix.
