# What a waiting call counts as progress

**Problem.** Each wait decided for itself what progress is. Some queues advanced while their calls timed out (U37, U40). Some repetitions achieved nothing and still restarted every timeout (T233, K34).

**Rule.** A call waits while work ahead of it completes, and fails within its timeout once none does. An attempt that is advancing is not abandoned.

## Two signals

| Signal | Means | Restarts |
|---|---|---|
| Advance | Work that is ahead of this wait has completed | Every timeout of the call (`clock.WithCallTimeout`) |
| Keepalive | A live leader holds the proposal | Only the short timeouts that infer a failure: those of an attempt and of a push (`clock.WithKeepaliveTimeout`) |

One signal cannot do both. A slow disk completes something only every few seconds, which is longer than an attempt may wait for an unavailable range. If a held proposal were an advance, a range that commits nothing would never fail a call. A keepalive ends 20 s after the last advance: that is two syncs of the longest duration with which a node still counts as live.

A node reports both once a second, and before the response. They cross any number of calls, so a waiter gets the signals of its lock's holder. Such waits form no cycle, because the older request aborts the younger, and a group never has both a lock and a delegation.

## The waits

| Where | Waits for | Advance |
|---|---|---|
| Client | A mutex of an open inode, a listing, the allocator, the session or a subscription | That of its holder |
| | A batch of appends, or the write that carries a grant | That of the commits in progress for the file, and each success |
| | A delegation's records or return, memory for staging, credits, transfers | Each completed transfer or checkpoint |
| | The settlement of an earlier request | That of the settlement |
| | A route, a leader | None, except that of the prober's read. A range that has had a delay in the last 25 s adds 48 of its highest, once. |
| | Its earlier requests to the node | Each slow one that succeeds |
| | A repetition after a conflict | Only that of its own steps. The reservation bounds their number. |
| | A repetition after the node has timed out | None: it would complete the same steps again |
| | A subscription's grant | That of its first four requests with each longer extension. Later ones get grants that are as useless. |
| | The subscribers of a change | None. Their grants end within seconds. |
| Connection | Its request or its response, which arrive slowly | Their bytes |
| | Its handshake | Each [notice of the node's queue](../bugs/t229-hot-file-reads-fail.md#the-fix), on any connection of the client |
| | Room among the calls in progress, after a refusal | Each admitted call that succeeds |
| | Memory for the response | Each written response |
| Leader | A reservation | Each release by a holder, and each commit of the key. An expiry is none, because all expire in a range that commits nothing. |
| | A batch of shared appends | As in the client |
| | Another copy of the request | That of the copy |
| | A prepare | That of the participant. After a stall, that participant goes first and alone, so the others are not locked and repeated for nothing. |
| | A lock | That of the holder, the abort and the resolution. The release, if the holder's request is older than the wait. |
| | An earlier waiter of a lock | That of the waiter |
| | A revocation | That of its fence and its checkpoint |
| | The engine's admission, the proposal budget, replication, a read index, a continuation | Each slow proposal of the range, each earlier slow append of the node, and a snapshot in transfer. These waits also give keepalives. |
| | A recall, the fair queue, the pacer, a snapshot's barrier | None. Each has a fixed bound of at most a few seconds. |
| | Space for a checkpoint, a frozen range | None |

Formerly any slow command of a range was an advance for every request there, whatever it waited for.

## Rejected, by reasoning

| Option | Why |
|---|---|
| A longer or a doubling timeout for attempts | An attempt behind an unavailable range would hold its other locks as long |
| No timeout while the prepare's call is outstanding | A prepare behind a lock with an unavailable anchor is outstanding too |
| Scale the timeout by the sync latency | Links, credits and the engine's admission delay a proposal too |
| Report the age of each event, instead of the event | Each hop adds up to a second, so a chain of three waiters would time out |

## Limits

- If the anchor's own entry stalls, later attempts of that request count as no progress at all. One that then needs over 25 s fails.
- A handler that waits only for the processor reports nothing. The 48 delays cover it.
