# Drain, restart and decommission

**Problem.** An administrator must stop or remove a node with no failed call, and must be refused a step that costs a range
its majority. This has to work while the system range or the node itself is down.

## Where the mode lives

| Option | Why not, or why |
|---|---|
| A key in the system range | Placement reads no range, so that it can repair that one. It would have needed a cache of the key. |
| In the node's own record, set by the node | A dead node could not be decommissioned, which is the usual case. |
| **In the gossiped record, with its own version** | Any node sets it, and every node stores it with its peers' addresses. |

These were compared by reasoning, not built. Merging a mode leaves the time of a suspicion alone; otherwise a decommission
would make a dead node look live for 1.5 s.

## Refusal

Liveness in the directory is up to 2.5 s old, and says nothing of a replica that is behind. The check therefore asks the
leaders for their followers' progress. `TestDrainThatWouldCostAMajorityIsRefused` isolates a node just before the drain, which
a check of the directory would pass. Two concurrent drains need no lock: each writes its own mode and then reads the other's.

A drained node reuses the mechanism by which a node with a slow disk gives up its leadership. In virtual time, no write took
400 ms during a rolling restart of four nodes that were each down for 3 s.

## Restart

The node replaces its program with `execve`, so one command upgrades a cluster whatever supervises it. Exiting and leaving the
start to systemd was simpler, but a node without a supervisor would have stayed down. SIGTERM does not hand over leadership:
when all nodes stop at once, each would wait for a successor that does not exist.

## Confirming that a down node has no replica

`decommission` reported success if the asked node's routes did not name the subject and the subject did not answer. An isolated node keeps old routes, so this could be wrong, and an administrator then erases a disk that a range needs.

| Option | Verdict |
|---|---|
| Require that the asked node reaches a majority of the nodes | Not built. A minority can hold all replicas of a range, and gossip takes time. |
| Ask every live node for the ranges that it leads without the subject, by linearizable reads, and require that they cover all groups | Chosen. It runs only when the routes name no replica and the subject is down. |

While the proof fails, the command asks the nodes in turn, and it sets the mode only at one that could give it. A range without a majority therefore delays the command even if it never had a replica on the subject: nobody can know that.
