# U23: with a snapshot, background rewriting filled the disks

Found by two independent tests. The `ENOSPC` is fixed; the second copy is still open.

**Symptom.** Five nodes at 72% with scheduled snapshots got a sixth. Within 30 s the available space fell from 58 to 1.3 MiB, and 3 of 16 writes gave `ENOSPC`. After an outage of one of six nodes, a snapshot retained a second copy of every unchanged file.

**Cause.** A rewrite stores the bytes under a new source and releases the former ones, which a snapshot retains like overwritten bytes. The coding of copies checked no space at all. The merge of sparse chunks had the same mistake: truncations under a snapshot copied up to half of each chunk, and freed nothing.

**Fix.** Each intent of a rewrite asks whether its nodes have space (`capacity.HasRewriteSpace`), and relocates or stops otherwise.

| Former bytes | Each node keeps |
|---|---|
| Are freed within seconds | The margin of [T184](t184-rewrite-as-copies-fills-disks.md) |
| Are older than the newest snapshot | Also 20% of its space |

20% keeps the cluster above the 10% that a new snapshot needs. A schedule therefore keeps rotating, each rotation frees the copies that were coded, and the next part follows. By calculation, 20% of six nodes holds more coded bytes than five nodes had space for copies, if those were over 52% full. Emptier ones never reach the limit.

The recoder scans a deferred range again only when the limits fall. A merge without space gets its own record and handler, so that thousands of them cannot delay the deletions that free the space. One of retained chunks waits in the retained index. A node also merges 128 KiB/s without a check, because otherwise disks below the margin would never regain the space of truncated files.

That also fixes one part of U30: a merge that met `ENOSPC` was dropped, so files that were truncated on full disks kept their chunks for good.

**Cost.** With a snapshot that is never deleted, coding stops at 20%, and so does the rewrite as copies after the loss of one of six nodes. `status` reports the latter as waiting for space. Near a limit, each intent takes one more request to each of its nodes. A merge has 8 MiB in flight instead of 48.

**Tests.** `TestCodingUnderAScheduleLeavesSpaceAndFinishes`, `TestMergeOfRetainedChunksWaitsForTheDeletionOfTheirSnapshot`, `TestFilesThatAreTruncatedOnFullDisksAreMergedLater`.

## Open: the second copy

A snapshot from before a rewrite still retains the former chunks. `TestSnapshotKeepsNoSecondCopyOfCodedBytes` is an expected failure. None of these designs was built:

| Design | Assessment |
|---|---|
| Rewrite nothing that a snapshot has | Under a schedule, no chunk would ever be coded or rewritten after a loss. |
| Replace the extent in the versions that snapshots read | The state machine would change history, and one intent can be named by many versions. |
| Keep the source ID in the other space | One coded intent often joins several sources. |
| **Forward the reads** | The most promising, as follows. |

1. The commit of a rewrite also puts a forwarding record in the inode's group, from the former source intervals to the new ones. It outlives the inode, and waits in the retained index like a garbage record.
2. Each new intent stores the oldest staging timestamp of those that it replaces, and `GetStagingTimestamp` returns that. It is then retained for every snapshot that could name them.
3. `retainIntents` deletes an intent that a forwarding record covers wholly.
4. `SnapshotReader.readExtents` follows the records after `ErrBytesMissing`, repeatedly for a chunk that was rewritten twice.
5. `fsck` follows them too, both to check the snapshots and to decide which chunks `--repair` may delete.

It needs a new disk format. It also deletes chunks that snapshots name, so a mistake loses data, where the bug costs only space. The simulation's snapshot files are too short to be coded, so it would first need longer ones, and thousands of seeds.
