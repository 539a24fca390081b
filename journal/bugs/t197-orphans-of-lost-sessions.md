# T197: unlinked files of lost sessions were never freed

**Found by** an independent test of the operator's procedures. After a recovery had created the system range empty, `fsck --repair` kept reporting unreadable inodes without a path.

**Cause.** A pinned orphan is examined again only when its pin is released. The session and its index of pins were lost, so nothing released it.

**Fix.** `fsck --repair` repeats the reclamation's own decision for each orphan that every session has passed. That releases the pin of a session which does not exist.

**Cost.** Up to three reads and one commit for each orphan in a pass of the repair. Not measured.

**Test.** `TestRepairFreesOnlyTheOrphansOfLostSessions` in `internal/fs/fsck`. The finder's script passed in one run.
