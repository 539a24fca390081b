# Verifying erasure coding

## Problem

A history shows a missing fragment only if two more disks fail before backfill restores it, which takes about 2 s. The simulation could therefore pass while writes were acknowledged with too few fragments.

## Options

- **Wipe two disks in the simulation.** Not built: metadata ranges have three voters, so most such seeds would lose a majority for good. `TestAnyTwoOfSixDisksMayBeLost` does it on one range, for all 15 pairs after a write, during a move and during a split.
- **Survey the nodes over the network.** Not built: the key and the bytes are then read at different times, and the faults cut the checker off.
- **Inspect each replica under its own read lock**, every 150 ms. A voter that has applied the resolution of a coded key must have its fragment; of three copies, one may be absent. This was chosen.

## Planted bugs

| Bug | Seeds that caught it |
|---|---|
| `mislabeled-fragment` | 109 of 373 |
| `promotion-without-bytes` | 78 of 388 |
| `abandoned-key-unmarked` | 60 of 325 |
| `learner-skipped` | 2 of 256 |
| `generation-ignored` | 2 of 307 |
| `survey-without-majority` | 1 of 119 |
| `freed-by-snapshot` | 1 of 185 |

Two patches first seemed to be caught, by seeds that also failed without them. Always compare with the unpatched run.

## What it found

- Recoding panicked on any file with an inline extent, in a third of the first 96 seeds.
- A client that wrote less often than every 2 s never learned that a wiped member had been replaced at the same address. That member's refusal ended the write before another could return the new route.

Then 23 of 7,988 seeds failed:

- **7: a learner was promoted without a fragment.** In those that were read, one fragment was corrupt and two members were away. The design allows that move, so the check was too strict, and it now stops once payloads have been damaged. But the replaced members freed their intact fragments when they returned, so one bad block could lose a chunk. The model has no corruption, and had missed it.
  - Blocking the move would let one lost chunk stop every repair of its range.
  - Listing the replaced voter in `former_replicas` keeps all of its bytes for one chunk, and nothing would remove it from that list.
  - Chosen: a former member frees a part only once a voter has it or its key is gone, and its question makes it a source for their backfill.
- **2: a leader without rows never handed over.** The only complete replica had a skewed clock. Or it answered a message of an earlier term with index 0, which Raft took for an empty log.
- **9: timeouts**, seven of them inside a checksum. Pebble repeats a compaction of a corrupt table at once, and each attempt searches for the flipped bit. Repeated corrupt reads now wait 250 ms, which took one such seed from over 60 s to 4 s.
- **4: the cluster never coded again.** In the two that were read, a node was left drained or decommissioned after it had been resumed.
- **1: a node never caught up.** That seed was not read.

A later seed left a range without a leader for good. Its paused leader missed an election and a move, and then the only other member that it knew lost its disk. The removed member's node still answered heartbeats, so the deposed leader counted a majority and refused the new member its vote. It now steps down when a candidate has an entry of a later term.

Seed 155 at 5bcf665 also left a range without a leader, which was reported as a node that never caught up. During a move, one voter lost its disk, and a power loss returned the two others to the joint consensus, because a commit index is not synced. They needed the vote of the demoted member, which had a longer log, and as a learner never campaigned. Vote requests and a learner's rejections now name the last applied entry, and a receiver that has it commits it. The requests cover the opposite case, which a test reproduced: a learner with the longest log that has not applied its promotion. Syncing the commit index would not suffice, because a lost message gives the same state.
