# One stateless coordinator plans with a pure function

## Problem

Replicas and leaders must end within 15% of the mean after growth, a lost node must be replaced
without an operator, and nothing may oscillate, while transactions run on the same ranges.

## Who decides

| Option | Verdict |
|---|---|
| Each leader moves its own ranges | Not built. All leaders see the same empty node and send to it at once, so it needs reservations at the target, and convergence is hard to argue or simulate. |
| The leader of the system range | Not built. Repair would stop exactly when that range has lost its majority. |
| The live node with the lowest ID | Chosen. It knows every running action, so limits per node are exact. Two coordinators during a partition are harmless, because the range's leader checks each action. |

Range sizes are polled from the leaders, not gossiped: only the coordinator needs them, and gossip
would send each change to every node.

## What is balanced

- A replica weighs its size plus a constant, so one rule balances an empty cluster by count and a full one by bytes.
- Metadata and data are balanced separately. Otherwise a new node could reach its share of bytes with no metadata range.
- The fair share respects failure domains. With three domains each holds a third, however many nodes it has.
- Only followers move, so a move never interrupts requests. Leaders follow by transfer.

## Measurements

The simulations are `TestGrowthFromSixToNineNodesBalancesBytesAndLeaders`,
`TestPlanConvergesWithOneThousandNodes` and `BenchmarkPlanConvergence` in `internal/cluster/placement`. In each
round a running action completes with probability one half. Deviation is that of the worst node from the mean.

| Scenario | Rounds | Moves | Copysets | Bytes | Leaders |
|---|---|---|---|---|---|
| 6 to 9 nodes, 121 ranges | 44 | 123 | 26 | 4.6% | 4.1% |
| the same, without the preference for existing copysets | 47 | 121 | 53 | 3.2% | 4.1% |
| 955 nodes gain 50 and lose 5, 20,001 ranges | 72 | 3,278 | 3,821 to 5,675 | 4.8% | 5.0% |
| the same, without the preference | 72 | 3,179 | 3,821 to 6,447 | 5.1% | 5.0% |
| 955 nodes gain 50 and lose 5, 90,001 ranges | 295 | 13,120 | 3,821 to 8,863 | 5.1% | 2.2% |

The last simulation took 134 s on a heavily shared machine, which is at most 0.45 s for each plan.

With real processes on one shared machine, 1.25 GiB of files and two workers writing 16 KiB calls into one
directory, growth from 6 to 9 nodes was within 5% in range bytes and 4% in leaders 6 s after the third
node started. In a second run a node was then killed, with a repair delay of 5 s. Its 47 replicas were
replaced within 8 s of the kill. The workers had no failed call, and their longest stall was 0.16 s.
Both runs preceded the choice by skew described below.

## What went wrong

- **Replicas moved twice.** Growth from 6 to 9 nodes took 131 moves to put 117 replicas on the new nodes.
  While the new nodes were throttled, old nodes slightly below their share took replicas from the others, and later gave some away.
  Reserving the excess for nodes outside the tolerance gave 120 moves.
- **One busy metadata range distorted the counts.** In the first real run, inline extents made one range
  large compared with the 1 MiB constant, and replica counts were up to 21% from the mean.
  The constant for metadata is now at least the mean size of a data range, and at least 32 MiB ([metadata-paths.md](metadata-paths.md)).
- **Moving the largest range first gave equal bytes and unequal counts.** The second real run ended 38% from the mean
  in replica count, and the count of data ranges decides a node's share of new writes. A move now takes the range that
  keeps the mean replica size of both nodes closest to the cluster's. Over 50 simulated clusters with uneven ranges, the
  worst count went from 28.5% to 11.0% and the worst bytes from 8.8% to 6.3%. It costs copysets: 8,863 instead of 7,938 at 90,001 ranges.
- **Used bytes are not range bytes.** In the first run three nodes used about 190 MiB (up to 29%) more than the others
  at equal range bytes, presumably the log and uncompacted engine files of that busy range. The planner ignores this,
  because moving the range would only move the overhead.
- **Copysets grow more than guessed.** We expected less than double at 90,001 ranges, and got 2.3 times. Each old
  node gives away only a few replicas, so a new node needs many sources. Random placement would have 90,001.
- **A lost response blocked a range for good**, because the coordinator's call had no timeout. Found by reading.

## Limits

Outside growth, the tolerance also covers the random imbalance of hashing ([stale-followers.md](stale-followers.md)).
Nodes are balanced to equal bytes, not to equal fractions of their capacity; a full node is only skipped.
Leaders are balanced by count, not by request rate. The throttle counts copies (two in and two out per node), not bytes per second.
