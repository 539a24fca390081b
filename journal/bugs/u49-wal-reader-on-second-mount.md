# U49: a reader of a SQLite WAL database on a second mount saw half of a transaction

**Found by** an independent test with real programs. The reader lacked write permission, so it opened the `-shm` file with `O_RDONLY`. After a crash of the writer's mount, its shared lock also kept the next writer from rebuilding that file, which made the half permanent.

**Cause.** [N24](n24-lmdb-two-mounts.md) refused only descriptors that can get a writable mapping. But the pages of shared memory are committed one run at a time, so a reader on another mount sees them out of order.

**Fix** (`internal/fs/locktable/mapping.go`), in three parts:

1. An `O_RDONLY` descriptor cannot share a record lock with another mount's claim either.
2. A reader can take its lock just before the claim. Each of its later lock calls is then refused, and SQLite makes one for each transaction.
3. That reader still has its first lock. If the claim's session ends, each session that shared one of its locks gets a claim of mapping 0, which refuses every user until that session has released its record locks. The next writer then finds no other user, and rebuilds the file. An `O_RDWR` descriptor that had lost the race for the claim had the same effect, and is covered too.

The stored format is unchanged: the table only has several claims in case 3.

**Rejected.** Refusing the claim while another mount shares a lock is simpler. But two programs that open a database at once would then both be refused, where one now wins.

**Cost.** A reader that uses only `read` is refused too, if it would share a record lock with the user of a writable mapping on another mount.

**Tests.** `TestSharedLockOfWritableMappingRefusesDescriptorThatCanBeMapped`, `TestReaderThatPrecedesTheClaimGetsNoFurtherLock` and `TestSharedMemoryOfDeadClientIsRefusedUntilItsReadersClose` fail at 30da106c. The first used to assert the admission. `TestFirstFaultAfterASharedLockClaimsTheMapping` now takes its second lock before the claim, because part 2 refuses it afterwards.
