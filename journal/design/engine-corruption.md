# Corruption of the engine

**Problem.** A node retired its whole store on any checksum failure. One flipped bit on each of two nodes therefore took every range down,
although each byte had two good copies. A leader with EIO on its tables kept leading, and a truncated table made a node exit.

## Options

Only the last three were built. The others were rejected by reasoning, without measurements.

| Option | Verdict |
|---|---|
| Remove the damaged replica, and add a new one | With one range damaged on two of three nodes, no majority remains to change the members. A small cluster has all ranges in one table. |
| Keep running, drain, and then retire the store | Copies a whole node for one bit, and needs a spare node. Every reader of the engine would have to survive errors. |
| Excise the damaged span in Pebble | A table of level 0 can span every key, so this deletes good data of all lower levels, perhaps its last copy. |
| Write Raft state under two keys | Doubles the operations of each append. |
| Parity on the same disk | **Kept.** Needs no peer and changes nothing in Raft, so it works on every node at once. |
| A replica without rows keeps its vote and its log | **Kept**, for what parity cannot restore. |
| Retire the store, but only when no range needs it | **Kept**, as the last resort. |

## Design

**Stop, repair, start.** The node closes its engine for the repair. That costs one failover, and no running code sees a half-repaired engine.
It is also what ends the leadership of a node with read errors.

**Two kinds of rows.** Votes, logs and the payload index exist only on their node, and one block holds those of hundreds of ranges, so their loss
cannot be confined. They get tables of their own, whose parity is a full copy. Replicated rows get 16 KiB of parity and 1 KiB of checksums
per MiB. The manifest has a mirror. A frame of the log gives its last 64th to parity, which mostly falls into its padding.
A flush now syncs at least four files instead of one, and reads each table back from the page cache.

**Raft safety.** No replica ever runs without a vote or an entry that it has acknowledged: those are restored exactly, or the node ID is given up.
A replica that lost only rows is therefore a correct member of every quorum. Three details matter:

- It must be allowed to campaign. If the two damaged nodes hold the last entry, the intact one cannot win. A damaged one leads, sends its log, and transfers.
- Raft ignores a snapshot that the log already reaches, and resetting the log would drop acknowledged entries. So the rows are installed under the log, and the later commands are applied again.
- A lost table may have held the deletion of a removed replica. Rows between the replicas are deleted again, or a later snapshot would adopt them.

**EIO is not loss.** An outage of a shared disk array hits several nodes and then ends. An unreadable table is therefore never declared lost.
The node waits 15 s, and gives up its store only after each of its ranges has answered a read while it was stopped. Two such nodes cannot both pass that test for one range.

## Surprises

- After a checksum failure Pebble searches for a flipped bit, with one checksum of the block for each candidate. A test with 16 KiB blocks spent 86 of its 91 s there. A read of a large corrupt block is slow for that reason.
  Seed 27026 at 5bcf665 restores 116 tables, and once exceeded the runner's timeout. A profiled run of it spent 30 of 43 s in that search, which has no option.
  `Repair` causes 12 s of them by verifying the reported table. Restoring it first was rejected: a failed restoration would then fail the repair of an intact table.
- `DB.SSTables` fails if a table is absent, and Pebble's own check of file sizes returns an error that is not marked as corruption, which was the exit.
- Pebble repeats failed statistics and compactions without a delay. In virtual time that never ends, so the simulation charges the reads of a damaged disk.
- The parity of a frame is found through its length, which may itself be damaged. The first version then used the offset of the next frame, or assumed one block.
  That lost a larger frame at the end of a segment (seed 24032), and silently at the end of the log. Now each size is tried: 63 XORs of 24 bytes give the header that its parity implies.

## Limits

- The unit of loss is a table, with every replica between its first and last key. For level 0 that can be all of them.
- A whole lost sector in the unflushed log, or in a large entry that the Raft log still needs, costs the node its store.
- Tables of disk format 1 get their parity from the first scrub or a compaction.
- If the only replica with rows is a learner, or is behind the truncated logs of the others, the range needs `nereid node recover`.

## A panic in Pebble's compaction

Seed 3689 at cfa091f was the only failure in 8,000. Pebble panics in `skipDueToSingleDeleteElision` if a compaction meets a corrupt block just after a single deletion, so the node exits instead of repairing the table. [The fix](../bugs/k25-panic-after-single-delete.md) came later.
