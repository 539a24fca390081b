# Flow control from the receiver

**Problem (G6).** 300 writes of 4 GB failed with `EIO` although every range had a majority. Windows were per process, so gigabytes queued in front of Raft. A fragment that was 400 ms late was sent again as three copies, and backfill fetched bytes that were still queued.

**Decision.** A node grants credits within an adaptive window (`net/credit`). A coded write gives up only for a failure. Backfill skips a part while its credit exists.

## What each change gains

Twelve nodes on one busy machine, five with links of 8 MiB/s and seven with 24. 128 processes write 16 MiB each. With even placement the limit is 64 MiB/s. Each row is one run, and removes one part.

| Build | Errors | MiB/s | Bytes per byte from writers | From peers |
|---|---|---|---|---|
| First version | 0 | 60.3 | 1.50 | 0 |
| Final version | 0 | 56.7 | 1.50 | 0 |
| Unlimited window | 4 | 24.3 | 4.09 | 1.57 |
| Gives up after 400 ms, without a budget | 0 | 39.6 | 1.83 | 0.19 |
| Backfill ignores credits | 0 | 58.3 | 1.50 | 0.83 |

With 4 writers, the first version reached 49.8 MiB/s. The final one reached 39.9 at a load average above 100. In two later consecutive runs it reached 47.7, and 43.9 with allowances of one window.

With CPU quotas of 0.1 and 0.4 cores and 256 writers, no run had an error. Writers sent 2.35 bytes per byte before stripe relocation, and 1.51 and 1.93 after it. The last run shared the machine with a CI run, had 324 failover campaigns, and backfill added 0.27. A write treats a range without a leader or a suspected member as a failure, so starved processors can still exceed the bound of 5%.

Not measured by themselves: the deferred key, the rules for reads, the planner's rules and the later splits. The first has a test that fails without it. The rules for reads have no test of their own.

## Options

| Question | Rejected | Chosen |
|---|---|---|
| When is a part sent? | After all six grants, as in the prototype. A sender then holds credits while it waits for others, and links idle. | At its own grant. Only the key waits, and the writer renews the staged parts meanwhile. |
| How does a new client start? | One chunk without a credit. That is unbounded in the number of clients. | It asks, and proposes the key at once unless a member is saturated. The key's round trips hide the request. |
| What sizes the window? | The measured rate times 100 ms. It collapses on an idle node and for slow senders. | Timely deliveries add, late ones subtract. |
| First hedges | An initial budget. For a process that writes four chunks, one hedge is 25%. | The budget starts empty, and the node itself reports a stalled disk. |
| Reads | The window of the writes. A saturated inbound link would delay them. | A second window around the disk read. It does not cover the outbound link. |

## What failed

- **Credit requests on the upload connection.** It saved a handshake, but at 1 MiB/s the requests waited behind their sender's bytes. The node saw no queue, and backfilled up to 67% more bytes. Only a sender's sole transfer asks there now.
- **Expecting a part for the lifetime at its grant.** After a sudden slowdown, backfill fetched it anyway.
- **One further credit for a late sender, and a linear backoff.** At 1 MiB/s, expiries admitted 26 MiB before the first delivery.
- **Allowances of one window.** With two mounts and eight writers on an idle cluster, 547 of a node's 1,152 fragments asked for a credit. With two windows, 6 do.

## Limits

A node cannot tell its own slow link from several slow senders. A write waits up to 5 s longer for a saturated member that seems to have failed. Raft snapshots keep their own rate limit, and the repairs from a retired store take no credit.

## One slow member (T113)

**Problem.** With one link of nine at 8 Mbit/s and 100 small streams, calls stalled for 40 to 50 s and some gave `EIO`. The release had no error, and at most 7.5 s. A recalled delegation holder waited for that node's credit without bound, and the reader behind the recall timed out.

**Decision.** A member is an outlier if its fragment alone is late, by 2 s and by eight times the duration of the others, and no other member is saturated. Writes then relocate or fall back outside the hedge budget, and avoid its coded ranges for 10 s. The rule is off while more than one node, and more than a quarter of those with a pressure report, are saturated. Recoding still waits. The bound of 5% therefore no longer covers a single outlier.

| Build | Longest call in each fault period of 50 s | `EIO` | Overload run: errors, MiB/s, bytes per byte |
|---|---|---|---|
| Before, 9 nodes | 49.2 s, 54.3 s | 9 | |
| Factor 8 (chosen), 9 nodes | 7.0 s, 21.8 s | 0 | 0, 54.9, 1.51 |
| Factor 2, 9 nodes | 12.0 s, 10.5 s | 0 | 0, 54.3, 1.50 |
| Factor 2, 7 nodes | 50.5 s, 12.3 s | 4 | |

Each row is one run on a busy machine, with different slow nodes, so factor 2 is promising but unproven. An independent run with factor 8 had no error and 20.6 s. Factor 8 was not run on 7 nodes. `TestWriteAvoidsOneSlowLink` takes 4 s of virtual time, and 72 s without the rule.

The errors on 7 and 3 nodes had [other causes](../bugs/t113-slow-node-keeps-leading.md#under-load).
