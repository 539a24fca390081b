# T233: a coordinator abandons prepares that are only slow

**Found by** the developers on 60 nodes, and reproduced by an independent test. Each sync of two of six nodes took 4.5 s. `mkdir` then gave `EIO`, or did not return while the disks stayed slow.

**Cause.** Two mistakes. An attempt ended after 3 s without a completed command, but a slow range completes one only with each sync. Its repetition queued behind the abort and took as long. And any slow command of the anchor's range counted as progress of every request there, including those of the abandoned attempts, so the client never timed out.

**Fix.** [One rule for every wait](../design/progress.md). A leader that holds a proposal sends keepalives, which restart the timeouts of attempts and pushes, but not that of the client. Progress is announced by each wait, and no longer for a whole handler. A participant that has stalled is prepared first and alone in the next attempt. A waiter proposes its command again only once the lock is gone.

| `t233_slow_prepares_fail_mkdir.py`, one run each | Calls | Longest |
|---|---|---|
| Before | 90 | 90 s, until the disks recovered |
| After | 846 | 14 s |

**What failed.**

- With 9 s for each sync, a node whose sync waits behind another counts as stalled, and no election succeeds. That is another limit.
- Reports that were relayed at the same instant as the relay's own tick were lost, and attempts ended after 3 s again. That happens only in virtual time.
- With the stalled participant first, the coordinator's own timeout of 25 s refused the request, and the client's repetition completed the prepare again. That hung 3 of 30 runs. A client now ignores the progress of repetitions after such a refusal.

**Cost.** A range that keeps its leader but commits nothing holds an attempt's other locks for up to 20 s, once, instead of for 3 s at a time. A call that has run for 0.25 s can get one more frame each second, and one before its response.

**Tests.** `kvserver/progress_test.go`. Without the fix, the calls of all four tests do not return in time.

## Elections with slow syncs

The election timeout doubled only up to 6.4 s, and each step of an election waits for up to two syncs. With syncs of 4.5 s, each term therefore aborted the previous one. From the second term on, the timeout now also has three times the recent sync latency of the range's majority, which the heartbeats carry. The first term has none, because that latency can be a stall that has ended.

In virtual time, nine ranges whose two remaining nodes had syncs of 4.5 s elected no leader in 54 s, and now all do in 18 to 23 s. With 2 s, it was 20 s and is 10 s (`TestRangesWithSlowSyncsElectLeaders`). With 9 s they still elected none, because such a node counted as stalled.

A node is stalled once a sync has taken 10 s, but the measured wait could span an earlier sync too. It now counts from the last completed sync (`logWriter.checkStall`). That test has the cases of 7 and 9 s, which failed in 5 and 4 of 5 runs before. A disk whose single sync takes 10 s still counts as failed, so a majority of those is an outage.

**Still open.** With `--sync-seconds 9`, the script still fails: 109 calls gave `EIO` and 348 succeeded, against 112 and 118 before, in one run each. With 4.5 s it passes, and a slow commit takes about three syncs. At 9 s that exceeds the timeout of 25 s, as does an election, which reports no progress. Left to try: extend a call's timeout by the sync latency of its range. `TestTransactionOutlastsAnElectionWithSlowSyncs` is the expected failure.
