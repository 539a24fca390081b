# N22: `O_APPEND` opens split the mappings of one name

**Found by** an independent test of the mount, and by a mapped counter with two `a+b` opens. Stores were not shared, and `fsync` or an unlock through a later descriptor did not commit them.

**Cause.** A second appender got its own kernel inode, to which the name was then bound. The kernel writes back only the pages of the inode of a call.

**Fix.** Only an `O_WRONLY` appender, which cannot map the file, gets its own inode, and the name stays bound to the first. Hard links still have separate inodes, so `fsync`, `close`, an unlock, a write, `fallocate` and `copy_file_range` first write back the other inodes of the file.

**Cost.** The `O_RDWR` appenders of one mount and name take turns.

**Tests.** `TestAppendersDoNotSeparateTheMappingsOfOneName`, `TestCallsThroughAnotherNameWriteBackStores`.
