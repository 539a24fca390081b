# N42: some changes kept the set-group-ID bit

**Found by** a review of [the first fix](n42-three-small-bugs.md). The bit of a file that its group cannot execute survived `copy_file_range`, a transaction, the Go client, and any write after another mount had set it.

**Cause.** The mount cleared it in a separate step, before two kinds of request, if its last reply had the bit.

**Fix** (`fs/setgroupid.go`). Every change of the bytes by a caller without `CAP_FSETID` commits on condition that the bit is absent. If it is present, the change reads the group, and commits together with the removal. Such a file gets no write delegation.

**What remains.** An uninspectable caller keeps the bit, as a member of the group would. A WRITE has only the primary group, and `FUSE_WRITE_KILL_SUIDGID` depends on `CAP_FSETID` alone, so the requests of a member and of a non-member are equal.

**Cost.** One more condition in each such commit, and one read before the commit of a transaction. The first write after a remote `chmod g+s` is sent twice.

**Tests.** `TestEveryChangeByNonMemberClearsSetGroupIDBit`. `TestWriteOfUninspectableNonMemberClearsSetGroupIDBit` is the expected failure.
