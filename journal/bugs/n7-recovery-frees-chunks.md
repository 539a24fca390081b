# N7: `node recover` frees intact chunks

Found by independent tests of disks and of maintenance. The last four rows come from the simulation and a review of its failures.

**Symptom.** After a recovery from a replica that had lost a table, the survivor freed its chunks, also their last copies, and `status` was healthy.

| Cause | Fix |
|---|---|
| A lost table turns holders into retentions, and only a snapshot brought them back. A recovery installs none, so the retentions ended without a key. | The recovery first restores reference rows, holders and marks from the values, and values from the reference rows. |
| A survivor that had missed the unmarking of a chunk, or lost that row, let maintenance delete it, because its commit record was gone. Found by reading. | The recovery unmarks every chunk of the range. |
| A replica that lacked rows was discarded with the chunks that the chosen source lacked. Found by reading. | It first adds their keys to the new range, which fetches the bytes from it. A sealed range takes none. |
| A discarded replica retained the fragment of slot 0 instead of its own. | The discarded bounds keep their members. |
| A returning node that had been in two slots offered only its first fragment, and then deleted its old store. | It offers one that no voter has. |
| It did not offer the parts that it had only retained. | Its new store takes over those retentions. |
| One member with a corrupt fragment ended the offer to all later members. | The offer continues. |

**Cost.** The chunks of writes that were failing at the time of the loss stay allocated, as can those that a discarded replica had yet to delete. A recovery reads the keys of each data range, and of each range that lacks rows.

**Tests.** `recovery_test.go` in `internal/kv/payloadserver`, and `TestRecoveryKeepsChunksThatOnlyDiscardedReplicasName` in `internal/cluster/lifecycle`.
