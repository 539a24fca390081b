# U40: requests that time out or expire behind other requests

**Found by** a review of the journal and the code. Each case below was then reproduced in virtual time, and its test failed before the fix.

| Wait | Effect | Fix ([the rule](../design/progress.md)) | Test |
|---|---|---|---|
| A node has too many calls in progress, and refuses more | The repetitions ended after 25 s | A refusal reports progress if admitted calls have succeeded since the last one | `TestRefusedCallTimesOutOnlyAfterTheAdmittedCallsHaveStopped` |
| A large response of metadata arrives over a slow link | The same | Its bytes are progress | `TestCallDoesNotTimeOutWhileItsResponseArrives` |
| A client's batch of appends | Both the batch and its waiters had fixed timeouts | They share the progress of the commits (`clock.SharedProgress`) | `TestAppendsWaitWhileTheirBatchesAdvance` |
| A leader's batch of shared appends | `the outcome is EXPIRED` after about a minute | The whole handler now limits the floor, and not only its commit | `TestSharedAppendsBehindASlowLinkDoNotExpire` |
| The range merges with one that has a higher floor | The same, by reading | A range refuses a merge while it works on a request that is over 20 s old | `TestMergeDoesNotExpireARunningRequest` |

Four more waits had no progress, and now share that of the call for which they wait: for an open listing, for the renewal of the session, for the settlement of an earlier request, and for the write that carries a grant. They have no test of their own.

The lower of two floors was rejected for a merge: the other range has deleted outcomes above it, so a repetition could apply twice.

**A request that needed over 40 s to reach its leader** had an expired ID on arrival. A repetition under a new ID would take as long. A commit that advances now sends a heartbeat for its ID every 15 s, on the control connection, as a long transaction does (`TestRequestDoesNotExpireWhileItArrives`).

**A read that joined another read's batch of fragments** timed out while those arrived. A trace of T229 showed it. It now shares that read's timeout (`TestReadsOfOneBatchShareItsProgress`).

**Cost.** A merge is postponed while its range is that slow. A slow commit causes a small one every 15 s.
