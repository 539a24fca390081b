# N24: LMDB writers on two mounts lost commits

**Found by** a test with real programs. About half of the commits were missing, and nobody got `ENOLCK`.

**Cause.** LMDB takes its one shared lock before it maps the lock file, and the rule ran only at the lock call of a process with a mapping.

**Fix.** `fuse_file_mmap` sends no request, so any `O_RDWR` descriptor can become a writable mapping unseen. Such a descriptor now gets `ENOLCK` if it would share a record lock with the users of another writable mapping. Other bytes, `O_RDONLY` descriptors and `flock` are not affected.

Failing the first page fault instead was rejected: it would end SQLite's second mount with `SIGBUS`, where it now gets an error.

**Cost.** That refusal also meets a process that would never have mapped the file.

**What remains.** Two mounts that both lock before either maps, and never lock again, are not detected. SQLite locks again, and [T118](t118-lmdb-without-claim.md) covers LMDB.

**Test.** `TestSharedLockOfWritableMappingRefusesDescriptorThatCanBeMapped`.
