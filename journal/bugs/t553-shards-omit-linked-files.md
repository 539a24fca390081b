# T553: shards that named a snapshot differently omitted hard-linked files

**Found by** an independent test. 30da106c has it too.

**How it showed.** One shard of `cp -r` named a snapshot as `nereid:/.snapshots/NAME`, and the others through a mount. All exited with 0, and the copy had 80 to 96 of 120 names.

**Cause.** A file with several names belongs to the shard of its inode number, to which `.snapshots` in a mount adds an offset.

**Fix.** In a snapshot, the shard follows from the difference to the number of the source's root, which is the same for every path.

**Test.** The subtest `forms` of `TestRecursiveCopy`.
