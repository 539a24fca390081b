# Key first, bytes second

## Problem

A replica appended an entry only once it had its payloads. One that returned had to fetch every missed byte before it could
help to commit, so a second failure stalled small writes for 9 s behind 2.75 GiB. A fragment also cannot be fetched from one peer,
so that gate could not serve an erasure code. This design replaces those of [payload-arrival.md](payload-arrival.md) and of the
payload parts of [snapshots-and-truncation.md](snapshots-and-truncation.md). [payload-model.md](payload-model.md) has its model.

In virtual time, a write after the second failure now takes under 2 s although the returned node can fetch nothing
(`TestBacklogOfBytesDelaysNoCommit`).

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Where is the coded space, when format 1 uses every group from 2^63? | The empty upper half of the system space. An old cluster gains it by ordinary splits and moves. | A wider group number rewrites every key. Coded and replicated chunks in one range need six voters for both. |
| How is a fragment stored? | As a payload with a derived ID, so the store knows no code | One location for each chunk ID: a node that rejoins in another slot would have to replace bytes that readers have pinned. |
| What does a member lack? | A record that each key writes and the bytes delete | Comparing keys and locations is a scan of 75 million rows after each restart. |
| When does a member stop waiting for the writer? | 2 s after the proposal. Nothing waits for backfill, so announcements went. | |
| What does a move wait for? | One backfill pass at the learner. Reports of a majority matter only for what it cannot restore. | An inventory of the range from every voter |
| Which member has a byte? | The client assumes a full chunk, and remembers the bounds of shorter ones | Cells of 64 KiB across the members make each read of 1 MiB four calls and a copy. |
| Does a member fetch bytes for a reader? | No. It returns the keys, and the client assembles them. | The bytes would cross the network twice. |

## Mistakes

- **A removal freed bytes at once.** A replica that has missed a split has the old, wide bounds, so its removal from the left half
  freed the right half's bytes. Every deletion of rows now retains them. The model has only snapshots, and missed this.
- **A member without the bytes failed the read**, so that the client asked another. Two adjacent copies can be on different majorities,
  and then no live member can answer a read of both.
- **The model has no corruption.** The simulation lost a chunk with one corrupt fragment whose two absent members were
  replaced, returned, and freed intact fragments.
- **A write that a full disk refused still committed its key**, possibly after the writer had deleted it. The capacity test then once
  never recovered. The leader now refuses the key, and the writer waits for its outcome. That this was the cause is inferred:
  the test passed four of four runs afterwards, and the failure was not reproduced before.
