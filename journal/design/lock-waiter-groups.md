# A waiter for several groups

## Problem

On a saturated machine, `nereid rm -r` failed with "the outcome is EXPIRED". The first guess was that call timeouts outlast the retention of outcomes. The log showed three transactions that had each run for 51 s. One waited in turn for two groups of its own range. It left the queue of the first when it met the lock of the second, so the transaction that it had wounded locked the first again. That needs no overload.

## Changes

`TestWriterOfManyLockedGroupsIsNotStarved` has one writer of eight groups, and a stream of shared locks on each. The times are virtual.

| Change | Syncs of 10 ms | Syncs of 150 ms |
|---|---|---|
| None | Times out | Times out |
| The waiter stays in the queue of each group | 0.4 to 0.7 s | Times out, because each attempt ends after 3 s |
| Each further group also restarts its timeouts | The same | 6 to 11 s |

A doubling timeout for attempts was rejected by reasoning: an attempt behind an unavailable anchor would hold its other locks ever longer. For the same reason, a waiter whose push times out leaves its other queues. A read stays in one queue only, as before.

A request that one coordinator repeated for over 40 s could still expire. The leader now raises its floor only up to its oldest running or interrupted request (`TestRequestDoesNotExpireWhileItsCoordinatorRepeatsIt`). One that takes as long to reach the leader can still expire.
