# Late prepares

## Problem

The simulation of the refused submission found this, and its fix is ported from there. One seed timed out on a transaction over 17 groups. A partition and a full disk were blamed. Neither is needed. The stacks had 40,527 messages that the simulated network was about to duplicate or deliver late, 1,354 prepares waiting for locks, and six attempts, although only one call was committing.

A waiter aborted the attempt that held its lock unless the waiter's request was younger. Two kinds of waiter should not have:

- **A prepare that arrives after its attempt has ended.** It is at least as old as the running attempt of its client. It aborts that attempt, and the retry sends a prepare to every participant. Once more than one prepare of an attempt arrives late on average, their number grows exponentially. That needs a transaction with several participants.
- **A second copy of the request**, which a client sends after a failed connection. Copies have the same age. Each locks some participants, aborts the other, and starts again.

## Options

| Option | Verdict |
|---|---|
| Abort only a strictly younger request | Rejected by reasoning. Two copies would deadlock until their timeout, and a late prepare would still abort the next transaction. |
| Delay the retries | Rejected by reasoning. It slows every conflict, and the necessary delay depends on the network. |
| Participants remember resolved attempts | Rejected by reasoning. It costs memory for each transaction, a new leader has none of it, and a partition also delays the resolution. |
| A prepare probes its own anchor before it aborts another attempt | Chosen. It adds a round trip without a log entry, and only after a wait of 10 ms for a request that is not older. Without an answer in 250 ms, it proceeds as before. |
| A coordinator runs one attempt of a request at a time | Chosen. |

## Measurements

Requests to the store in `kvserver/duplicate_test.go`, five runs each. A test stops at its limit.

| | 20 transactions over 17 groups, every request duplicated within 0.5 s | Six copies of one such transaction, no faults |
|---|---|---|
| Before | Over the limit of 13,600 | Over the limit of 510 |
| Only the probe | Over the limit | Over the limit |
| Only one attempt at a time | Over the limit | 199 |
| Both | 3,469 to 4,393 | 199 |

A late prepare that meets no lock still takes one, which delays the next writer by 10 ms and a resolution. The cost of the probe under real contention was not measured.
