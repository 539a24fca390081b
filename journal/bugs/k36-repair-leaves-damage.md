# K36: `fsck --repair` leaves cycles and lost files' chunks

Known since [the first recovery](../design/lost-majority.md).

**Symptom.** Repeating the repair never ended a directory cycle, and the chunks of a lost inode were never freed. After a lost table, inodes without one of their keys and wrong entry counts stayed too.

**Cause.** No repair existed for them.

**Fix.** The repair removes one entry of each cycle, so the next pass links that directory into `/lost+found`. It gives an incomplete inode the missing key, owned by root, and links it there too: under its old name it would pass for intact. It corrects entry counts. Once the tree is consistent, it deletes the chunks whose inode has no key at all.

A header that disagrees with its extents is not corrected, because the lost bytes would then read as zeros unreported. That file stays listed until it is deleted.

**Cost.** The last pass reads the key of every chunk.

**Tests.** `repair_test.go` in `internal/fs/fsck`.
