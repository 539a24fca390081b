# Detecting a restored disk

## Problem

A node that returns with an older copy of its disk has forgotten votes and acknowledgements. Only its peers can know.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Compare one number at the start | A restored node that reaches no peer advances its number past what the peers remember, and is never detected. |
| Advance the counter on a timer | Cheap, but a restore that follows a write within the period is missed even by a peer that stayed up. |
| A counter per synced write, with the history of the node's incarnations | Chosen. |

Every message carries the sender's durable counter and a random incarnation. A peer keeps the highest one, stores it within 100 ms, and returns it in each heartbeat. The node stops if its disk never had that pair. A node sends a peer nothing but heartbeats before this check, and starts its replicas only when all peers have answered or 1.5 s have passed.

A leader's heartbeat with a commit index beyond the follower's log proves the same loss, and has the same result.

## Limits

- If no peer that saw the lost writes is reachable, the node runs until one returns. `RequiresAllPeers` closes this gap for a directory that is known to be a copy, at the cost of availability.
- If every such peer crashes within 100 ms of the write, they forget it. Storing the counter before the commit would put a second sync on the path of each write.
- Concurrent writes draw their values before they commit. A copy taken between two of them may hold the higher value without the lower one's write, and is detected only through a later write.

[Log floors](restored-disks.md#the-last-writes-before-a-crash) have since covered the last two limits.
