# T221: a cached page hid a writable mapping

**Found by** a review of a weakened test. A program that has tried an exclusive record lock and then taken a shared one (an
*attachment*) claimed the file's shared memory at its first fault in a writable mapping. With the mapping inode, `mmap` drops no
pages. Once a read-only mapping had cached a page, neither a writable `mmap` nor its faults and stores sent a request.

**Fix** (`internal/fs/sharedmemory.go`). A mount that holds an attachment has the claim, or has read no page of the file. Whichever
of the lock call and the page read is later makes the claim, or is refused. Any process's page read counts. That deleted the
inspection of `/proc` at a fault, its timeout, and the drop of the pages at the lock.

An attachment to byte 0 alone, of a file of at least 192 bytes, is LMDB's (`mdb_env_excl_lock`). It claims in the transaction of its
lock, which ends [T118](t118-lmdb-without-claim.md)'s `SIGBUS`. That rule only selects the error: the invariant holds without it.

**Cost.** Programs that attach and then only read a mapping work on one mount at a time. Their requests equal those of a program
that later maps the cached page for writing. Those that use `read`, `O_RDONLY` or `flock`, or begin with the shared lock, are unaffected.

These options were rejected by reasoning, and not built.

| Option | Verdict |
|---|---|
| Claim at every attachment | Complete and simpler, but it refuses the common cache whose first user fills it while the others wait for a shared lock and `read`. |
| Claim at every fault through the attached descriptor | Another descriptor can cache the page. |
| Open the backing file with direct I/O, so that `mmap` drops the pages as in version 3 | The flag is chosen before any lock, so every `O_RDWR` mapping would lose reads into it again (N16). |
| Poll the mappings of the process, or drop the page again after a delay | It only shortens the time without shared memory. |
| Claim at the first writeback | Too late: LMDB never syncs its lock file, and commits to another file. |

**Measured.** Two and four processes on two mounts repeatedly opened an LMDB 0.9.24 database, committed and closed it, for 45 s:
579 commits, none lost, 1,438 times `ENOLCK`, no `SIGBUS`. The former code passed too (597 commits), so only the tests force the race.

**Tests.** `TestReadOnlyFaultAfterASharedLockClaimsTheMapping`, `TestSharedLockAfterAFaultClaimsTheMapping` and
`TestLockOfLMDBIsRefusedBeforeAnyFault` fail without the fix. `TestAttachmentAndConcurrentPageReadDoNotBothSucceed` covers the
order, and `TestReadersShareLocksAcrossMounts` the programs that must not be refused.
