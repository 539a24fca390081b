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

**Under a running node.** Every 5 s the store compares the `ctime` of up to 1,024 segments with the last one seen. Its own writes change that too, so it probes up to 16 changed ones: one block of each payload since the previous check, and of the newest before it. Two reads, of the newest payload in each of those periods, missed a copy that was taken, restored and written to between two checks. By calculation, the probes read 64 KiB per payload, or 6% of what is written in fragments of 1 MiB. A checksum of the first 4 KiB in each extent record would cut that to 0.4%, and is untried. It also closes a file that has lost its name. inotify was rejected: it cannot tell the store's own changes either, and a user has only 128 instances.

**At the upgrade.** Disk format 2 left no trace of a restore, so the first start in format 4 verifies every segment that has a payload of that format. Using the time of the marker's last rename instead missed a segment that was restored before the last run in format 2.

**Tests.** `version_test.go` and `restored_segment_test.go` in `internal/storage/payload`, and `TestNodeWithRestoredSegmentsCountsAsLackingTheLaterParts` in `internal/kv/payloadserver`.
