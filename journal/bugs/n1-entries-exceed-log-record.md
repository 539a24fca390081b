# N1: committed entries that no replica can apply

**Found by** an independent test of the store. A few thousand one-byte writes into a small file stopped every node with `log record of 1129580931 bytes exceeds the limit`, and again at each restart. So did small entries that one apply joined.

**Cause.** Each write into an inline extent wrote the whole remainder of that extent again, so an entry of n writes made a batch of n times 256 KiB. Nothing bounded what an entry wrote, and a batch ended only by the size of its entries. Updates and deletions of large values, `ClearMarks`, returned values and the removal of extents had the same fault.

**Fix.**

- A `Writer` buffers values of 256 bytes or more, and writes only the last version of each. The rows are the same as before, so an entry that an earlier version left in a log applies alike on all replicas, and a dead cluster starts again.
- A command carries a cost limit of 8 MiB, which counts bytes and 1 KiB for each row. What exceeds it continues in further entries ([K31](k31-unbounded-truncation.md)).
- A failed apply had already advanced the applied index in memory, and the leader could truncate its log through that entry before it exited. Some upgrades of a dead cluster then lost that node to a panic. The index now advances after the write, and a replica whose log begins after its state gets a snapshot.
- A batch ends at 4 MiB of writes.
- A transaction returns at most 8 values, without their data, and has at most 131,072 operations.

**Cost.** Each large value writes a second, empty row to the memtable. Its effect on speed was not measured. An entry of an earlier version has no limit, and still fails if it changes over 1 GiB of distinct rows.

**Tests.** `TestWritesIntoOneInlineExtentCopyItOnce`, `TestAdversarialCommandsWriteBoundedBytes` (seeded), `TestBatchEndsByTheBytesThatItWrites`, `TestReplicaWhoseLogBeginsAfterItsStateGetsASnapshot`.
