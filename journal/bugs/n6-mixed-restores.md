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

**Under a running node.** Every 5 s the store compares the `ctime` of up to 1,024 segments with the last one seen. Its own writes change that too, so it probes up to 16 changed ones with two reads: the newest payload, and the newest from before the previous check. It also closes a file that has lost its name. inotify was rejected: it cannot tell the store's own changes either, and a user has only 128 instances.

**At the upgrade.** Disk format 2 has no version file, so the time of the marker's last rename stands in. If the directory was moved or changed since its last run, that start reads all file bytes.

**Limits.** Only a read or the scrub finds a segment that was restored before the last run in disk format 2, which has an expected-failure test. Its times are then those of the node's own writes, so only the bytes differ, as with any silent corruption. The same holds for a copy that is taken, restored and written to between two checks.

**Tests.** `version_test.go` and `restored_segment_test.go` in `internal/storage/payload`, and `TestNodeWithRestoredSegmentsCountsAsLackingTheLaterParts` in `internal/kv/payloadserver`.
