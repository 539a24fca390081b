# N33: a mount with many open files aborted at Go's thread limit

**Found by** an independent test of calls during faults, with 12,000 to 22,000 open files.

**Cause.** All subscriptions expired and were refreshed at once, and each correction of a size takes a thread for a call of the mount on itself.

**Fix.** At most 128 refreshes, 128 expiries and 2,048 suspensions of appends run at once. The slot covers a whole correction, so no call waits for a slot while it holds one. An expiry needs no such call for an ordinary file.

**Cost.** After an outage, a file's writers may wait for the refreshes of the mount's other files.

**Test.** `TestRefreshOfManyFilesMakesBoundedCalls`.
