# T462: `wait` never saw a `nereid:` path in a snapshot

**Found by** a reading of the code. The command waited until its timeout for a path that existed.

**Cause.** It resolved only live paths, and watched an entry `.snapshots` that is never stored.

**Fix.** It continues the walk in the snapshot, and also watches the catalog of snapshots.

**Test.** `TestWaitForPathFollowsSnapshots`.
