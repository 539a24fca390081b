# Explicit restores

**Problem.** One mechanism answered two questions: whether a disk has lost acknowledged state, and which history should continue. It guessed the second from wall-clock epochs, the order of starts and a 10 s timer. T31, T54, T106, T107, T146, T150 to T153, T160, T195 and T196 followed from that guess, and [one fix](../bugs/t107-later-node-retires-rolled-back-cluster.md) had to be undone because it lost writes.

**Decision.** Evidence only fences a store. A command chooses the history, by changing the cluster ID. Package `cluster/identity` has the model.

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where the cluster ID is | In the engine | In a state file: extracting a backup over later files would pair one history's ID with another's logs. |
| Where the fence is | A preallocated file that names the node ID and the cluster ID | In the engine: a full disk blocks that write. Naming the cluster ID lets one engine write both restore the store and lift the fence, so the command has no second step to repeat. |
| What the new ID derives from | The cluster's first ID, the restore ID and `--clone` | The current ID: a node that got a wrong restore ID could then never be corrected. |
| Counters in the handshake | A second round trip between nodes | One: the client does not know which node answers at a seed address, and a node must check the peer's evidence before it sends its own counter. The latency was not measured. |
| Which node a client adopts its ID from | The first active one | The first one: a fenced or mistakenly restored node at the head of its list would fail every new mount. |
| The marker directory after a restore | A new marker for each cluster ID | Clearing it in the command, which does not know systemd's `$CACHE_DIRECTORY`. The names also tell a second restore of one backup which cluster the first created. |
| A node that is declared lost | Replaces its store when a survivor says so | The majority rule, which can never hold for it. `node recover` was the command. |
| T196 | A former voter must have left the descriptor on its own disk, or be declared lost | Confirmation by the later route's members alone, who may hold no newer counter. A replica whose former peers are all gone now stays until `node reset`. |

## What each part gives

Each was removed by itself, and the restore tests of `internal/cluster/node` were run.

| Removed | Failing tests |
|---|---|
| The new cluster ID | 23 |
| The conditions of a replacement | 19 |
| The announcement | 19 |
| The former voter for T196 | 1 |
| The recorded address of a witness | 1 |
| The wait of a restored node without a range | 1 |
| Inherited counters | None at first, because a running node greets a new member anyway. A test in which the rolled-back node is down during the join now fails. |

## The majority rule with membership changes

The first rule polled the stored voters, and then read the ranges by one random peer's routes. With moves it is not enough: the stored voters can be active former members, and that peer can belong to another history, whose reads always succeed. The node now reads each stored range through each voter that it counts, after its own lease support has expired.

`fence.pml` has five nodes, two moves through joint configurations, and an optional node of another history. Its 49,729 states have no violation. It has one if the poll precedes the fence, one peer suffices, the read is omitted, or the lease is not awaited. Fencing any subset of the nodes, instead of any pair, gave the same verdicts in 42.6 million states and 98 s. The model has no splits.

## Mistakes on the way

- A restored node without a range had no peer to wait for, became active alone, and would have captured new clients. The first fix made only that node wait. An independent test then showed the same with `--trust-copied-directory`, so no restored node is now adopted before its cluster has served.
- That test also found that a clone wrote its revocations to a marker directory that it shared with the original. A clone now writes none there, cannot replace the shared CA, and calls no empty node.
- The copy of a data directory links to the engine of its original, so `node restore --clone` could have changed the original. The commands now need the engine directory.
- A later node that got the restore ID by mistake fenced the whole serving cluster with its counters. A restored node now supplies no evidence to nodes that never knew it, and none to a serving cluster before it has served itself.
- Repeating the command without an ID printed the pending ID again. A backup of such a store made a later restore reuse that ID, so the command now always draws one.
- Images of six idle nodes, taken 2 s apart, fenced five. Resetting those and recovering destroyed 12 to 14 of 24 files that every image had. `--accept-mixed-images` now deletes the peers' counters, and the log floors select the latest log of each range.
- A clone on decommissioned machines was adopted by clients whose configuration still listed them. A clone now refuses every address of its backup.

## Costs

- An old image whose stored peers have since been replaced, or that was a sole voter, needs `node reset`.
- With one peer of three down, a fenced node waits instead of rejoining.
- Copies of all nodes on new machines serve as soon as they have confirmed each other, as a move does. The timer used to give later nodes 10 s to find them first.
- Later nodes serve until the restore is announced. Formerly one restored node suspended them, which is also how one copy could stop a running cluster.
