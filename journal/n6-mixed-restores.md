# N6: an engine and file bytes from different times

Found by independent tests of restores and of the operator's procedures.

**Symptom.** After `tar -x` into a data directory, or a restore without `--engine-directory`, a node had its current engine and old segments. It was accepted, `status` was healthy, and files were unreadable, or became so with a tolerated failure.

**Cause.** A copy was compared only with its peers' Raft logs. Nothing tied the segments to the index that describes them.

**Fix.** The segments have a version, in a file beside them and in the engine. It rises before the collector deletes the candidate records of new payloads, and again before it frees an extent. If the two differ at a start, the node reads every payload before it joins, and records the wrong ones as missing. If they agree, it reads only the payloads that still have a candidate, which are those of about the last 0.5 s. A backup that is extracted over a later marker always counts as different, because it may predate the version file.

Two more things hid the result from `status`. A node reported no backlog until its first pass, and a lost chunk with a marked key counted as an abandoned write even if its bytes had once arrived.

Retiring such a store was rejected: if every node is restored that way, none would remain. Verifying every copied directory would delay a harmless move by a read of the whole disk.

**Cost.** Up to four small syncs per 0.5 s while chunks are written or freed. A node with such a mixture reads all its file bytes before it starts.

**Single segments.** The version did not reveal the restore or the deletion of one segment, so a node still claimed bytes that it lacked. Each extent record now names its payload and orders it by the log. A start reads the newest payload of each segment whose `ctime` is later than the last write of the version file, and verifies the whole segment if that is wrong. The `ctime` alone would make a `chown` read the whole disk, and the newest payload alone would cost each start one read per segment. The cost is 24 bytes per payload and one `stat` per segment at a start.

An independent test found two gaps in that: a truncated segment whose newest payload had reused space near its start, and a segment whose payloads all predate disk format 3. A changed segment is now also verified if it ends before its last extent, or has only such payloads. After a move or a `chown`, one start therefore reads all segments of the latter kind.

**Limits.** Only a read or the scrub finds a segment that is overwritten under a running node, or restored before the first start in disk format 3. That start has no version file to compare with, so every upgrade would have to read the whole disk. Both have expected-failure tests.

**Tests.** `version_test.go` and `restored_segment_test.go` in `internal/storage/payload`, and `TestNodeWithRestoredSegmentsCountsAsLackingTheLaterParts` in `internal/kv/payloadserver`.
