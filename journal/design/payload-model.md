# Model check of payload writes and moves

**Problem.** Once Raft no longer waits for bytes, a write and a move race: the writer may collect its acknowledgements from
voters that are about to be replaced. `internal/verify/modelcheck/testdata/payload.pml` checks that every majority of the
voters can always restore an acknowledged payload, with power losses, a split, snapshots, backfill, and a move that completes or is abandoned.

| Voters, fragments needed | Split | States | Violations |
|---|---|---|---|
| 3, 1 (replicated) | Yes | 862,513 | 0 |
| 6, 4 | No | 72,951 | 0 |
| 4, 3 | Yes | 3,621,522 | 0 |
| 6, 4 | Yes | 50,741,884 | 0 |

The last two rows took 24 s and 8 minutes, and are not part of the tests (`spin -DVOTERS=6 -DDATA_FRAGMENTS=4`).

Each of nine switches removes one mechanism, and gives a counterexample:

| Removed | What happens |
|---|---|
| The check of the generation after the sync | A slow write is acknowledged under the old generation, after its node has reported that it has nothing. |
| One generation for all acknowledgements | The writer never learns of the learner. |
| The quorum of the new voters | The learner has caught up before the key exists. |
| A report only after the learner's entry, or the sync before it | The node acknowledges under the old generation after its report. Without the sync, a power loss takes it back there. |
| A majority of reports | They miss every node that has the bytes. |
| The sync of the key, at a voter or at the learner | After a power loss the bytes have no key, and are freed before the entry is applied again. |
| Retention across a snapshot | A node that missed a split frees the other half's bytes. |

**A change to the design.** It asked for the learner's acknowledgement during every move. For a replicated range whose dead voter is
being replaced, each write would then depend on one node. The learner now names the voter that it replaces, and the writer needs a quorum
of the voters before and after the move. For a coded range that is the same rule.

**State space.** The first model stored an applied and a synced index for each node, with explicit crashes, and had passed 6 million
states for three voters when it was stopped. Since crashes and applies are always enabled, the applied index is now drawn at each step. Sorting the
interchangeable voters, and dropping the syncs that the protocol does not require, gave the counts above.
