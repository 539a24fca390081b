# U37: a reservation queue that advances times out

**Found by** an independent test. 3,000 Go clients replaced one file on three healthy nodes. About 60 calls a second succeeded, and thousands gave `EIO` after 25 s.

**Cause.** The wait for a reservation announced no progress, and only commits of over 1 s counted for a range.

**Fix.** Each release by a holder and each commit of the key is an advance of its queue ([the rule](../design/progress.md)). An expiry is none. `contended_name_times_out.py` then had no error in 6,049 calls, of up to 61 s, in one run. The release had 896 errors.

**What failed.** When every reservation expired, waiters still timed out. An expiry makes all of them repeat their requests, which deleted the queue just before the commit arrived. The queue now outlasts an expiry by 1 s.

**Cost.** Each commit looks up its keys in the range's reservations once more. A new leader still starts with an empty queue, which loses the order but fails no call.

**Test.** `TestReservationsWaitWhileTheirQueueAdvances`.
