# U48: the scrub omitted the log, and documents contradicted each other

**Found by** a review of the documents. `commands.md` promised that the scrub verifies every checksum.

**Cause.** The log was read only at a start or for an entry. By then the batches of a damaged frame were no longer in memory, so the node lost its store.

**Fix.** The scrub syncs the log, and follows the chain of its frames from the last flushed checkpoint to that end. After a gap it flushes the memtables, which still have the batches. The owners of the attachments before the gap then read and replace those, and a damaged one leads to the usual repair.

**Rejected.** Correcting a frame in place could write to a segment that has been reused. A search of the rows for attachments can match a user's bytes, and a gap can be a part of the log that a start has freed, so that search could report a healthy disk.

**Cost.** Each scrub reads the log once. A gap, also a freed one, causes a flush.

**Documents.** They now state the limits of overload, of read-only credentials, of a stopped mount, of the 2 s bound and of overlayfs, and list every directory to erase.

**Test.** `TestScrubFindsDamageOfTheLog`, `TestVerifyLogSavesTheBatchesOfADamagedFrame` and `TestVerifyLogFindsNoDamageInUnsyncedOrReleasedFrames`.
