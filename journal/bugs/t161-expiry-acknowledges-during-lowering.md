# T161: after a slow link, `sendfile` ended before acknowledged appends

**Found by** an independent test of the fix of [K34](k34-overload.md), which caused it. A reader's one-way delay rose to 1.2 s and then ended. For up to 0.19 s, its splices lacked appends that had returned, in 9 of 9 cycles.

**Cause.** A subscription with an extension acknowledged changes at each expiry. An expiry cannot undo a lowering whose `stat` waits for a page read, as in the third cause of [T82](t82-reconnection-shortens-file.md).

**Fix.** After an expiry, the subscription asks whether such a size can still be in use, and then acknowledges nothing. The script had no wrong length in three cycles, and 5 in two cycles without the fix.

**Cost.** Writers wait for that page read. The script's longest write took 17 s instead of 8.5 s. Under a lasting delay they failed ([T139](t139-slow-reader-fails-writers.md)).

**Tests.** `TestIncompleteExpiryAcknowledgesNoChange` fails without the fix. `TestNoChangeIsAcknowledgedByExpiryDuringALowering` checks the mount's answer.

A first version of the former ran a cluster at a delay of 1.1 s, with a cache that ignored every expiry. The append returned too early in 2 of about 1,000 runs, and never with instrumentation. The test was rebuilt from its log, and the mock was wrong. It skipped a refresh that ended after an expiry, and still reported success; the mount's refresh does not. Of 2,105 appends, 14 found it stale, each after such a skip. With a mock that always refreshes, none of 621 did.

One suspicion remains from reading, and was not run. A leader confirms its leadership before it looks at a subscriber's expiry, and not afterwards. If it is paused in between together with the writer, the subscriber can renew at the successor, and the write can return during a slow refresh.
