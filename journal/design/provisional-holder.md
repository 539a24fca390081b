# The provisional holder, and what else a large write costs

The measurements are from a 32-core machine with a load average of 40 to 270, so they are mostly counts. Commas separate alternating runs.

## Problem

A write had three syncs in series: the key's Raft entry, each member's index after it had applied the key, and the extent's entry.
In a trace, the last fragment was durable at 8.2 ms, the key applied at 9.3, the index synced at 11.7 and the extent committed at 15.1.
The second sync only kept a restart from freeing a fragment whose key's application a crash had undone.

## Options

| Option | Verdict |
|---|---|
| A holder row, released by a linearizable read | It adds rows to every write, and a call to the leader. |
| **The group and generation in the pending and candidate records** | No further row. A restart turns those without a key into retentions, whose rules for snapshots and moves exist already. |
| Fragments with headers, and no sync of the index | Not built. A start must scan the free extents, and tell headers from users' bytes. |
| Acknowledge without the key | Not built. It would save half a round trip and the announcement of the commit, but the release of the holder would need a fence against a late key. |

No read from the leader is needed: a replica applies only entries that are durable in its own log. A retention without a key therefore
ends only when the replica has applied its whole log. A key from a snapshot is in no log, so a request that sees its replica's descriptor
replaced syncs after the key, as before.

The holder is not synced at once. If the replica has neither the key nor an unapplied entry, the sync of the key's entry will cover it.
A follower then makes two syncs for a fragment (`TestSyncOfKeyCoversIndexOfEarlierPart`). Otherwise the third overlaps that of the fragment.

`payload.pml` loses a payload with `WITHOUT_PROVISIONAL_HOLDER`, and `TestPartOutlastsCrashThatUndoesApplicationOfItsKey` fails without the wait for the log.

## Each change by itself

| Change | Measure | Without | With | Kept |
|---|---|---|---|---|
| Provisional holder | Median syncs of the logs for a 4 MiB write; one run | 17 | 15 | Yes |
| | From the key's commit to the last acknowledgement, ms | 2.9 | 1.8 | |
| A transaction stages long runs in chunks, not pieces | `nereid write` of 300 MB from a pipe: syncs of fragments | 1,295, 1,140, 1,135 | 400, 388, 417 | Yes |
| | ... CPU seconds of the nodes | 10.0, 8.3, 9.3 | 5.8, 5.3, 4.9 | |
| A mount keeps the data of eight long requests, not of 12 MiB | Its CPU seconds for 512 MiB from 8 writers; its peak memory rose from 131 to 143 MiB | 2.40, 2.06, 2.21, 2.14 | 2.02, 1.70, 1.76, 1.68 | Yes |
| Encoding on four processors | Not measured alone. The step took 0.6 to 0.9 ms of a 4 MiB write. | | | Yes |
| A write at a random offset begins a new source at a chunk boundary | 16 writers in one file: syncs of payloads | 945, 911, 842 | 834, 855, 792 | No: neither the rate nor the CPU time changed beyond the noise |
| Huge pages for FUSE requests | CPU seconds of the mounts for 512 MiB | 1.81, 1.84, 1.63 | 1.74, 1.77, 1.61 | No |
| [A record layer and a cipher](tls-record-layer.md) | CPU time of a bulk call | 100% | 62% | No |

## Other interfaces

| | c351041 | e636e15 |
|---|---|---|
| `dd` of 50 x 4 MiB, s | 3.7, 2.6, 2.2 | 1.8, 1.6, 1.5 |
| `nereid cp` of 333 MB, s | 1.36, 1.26, 0.88 | 1.07, 1.02, 0.93 |
| Go client, a transaction with writes of 100,003 bytes, MB/s | 282, 227, 167 | 323, 295, 321 |
| Go client, writes of 3,000,017 bytes, MB/s | 60, 20, 44 | 82, 90, 65 |
| Go client, writes of 23,000,009 bytes, MB/s | 181, 203, 313 | 244, 298, 251 |
| `samtools sort` of 70 MB with temporary files, s (2.9 to 4.2 in memory) | 5.9, 4.3, 7.3 | 5.9, 5.4, 5.7 |

## What remains

About half of the CPU time depends on the bytes: TLS and TCP, the kernel's FUSE copies, checksums and the code. The rest is the cost of
each chunk on six nodes. With one writer, a node was scheduled 145 times for each fragment, a third of that for the runtime's monitor thread.
Only fewer Raft entries and syncs per byte would reduce that much, as with one reservation for a stripe. A [later prototype](large-write-cpu.md#reservations-a-redesign-that-gains-little) refuted that guess.

A fragment is still sent only once its chunk is encoded, and written only once it has arrived whole. Slices would need a streaming RPC.
