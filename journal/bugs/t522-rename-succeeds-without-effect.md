# T522: the rename of a directory with a bind mount succeeded without effect

**Found by** an independent test, in a history that was not linearizable. Two mounts renamed `a` to `b` at once, and the one with a bind mount below `a` could get 0 too: 13 excess claims in 15 s. No fault was needed, and the release has the bug.

**Cause.** To [keep its mounts](k9-bind-mounts.md), such a directory keeps its node under a new name. If the remote rename fell between the two lookups of the local one, the second reply moved the kernel's entry. `vfs_rename` then saw one inode twice, and sent no request.

**Fix** (`fs/mount/dentry/renamealias.go`). The lookup of a rename's target gives `ESTALE` while the kernel has that directory under another name in the same parent. The kernel repeats the call after the move. The check also covers a node that another thread's revalidation has already bound to the new name. For a caller whose system call is unknown, the mount uses its previous lookup instead.

**Rejected by reasoning.** The previous lookup alone: an entry with a timeout needs none. `EINTR`, which would fail a correct rename onto that directory.

**Result.** The tester's script had no excess claim and no wrong success in two runs.

**Cost.** Each lookup of a directory that has moved with its mounts inspects its caller. Such a rename can give `ESTALE` without effect if the directory moves again: 11 of 490 calls in those runs.

**What remains.** A caller that shares thread ID 0 with a concurrent lookup and, by reading, an uninspectable or 32-bit one whose source entry had a timeout. Left to try: refuse every such caller. Those with thread ID 0 do not wait for the move, so their first `stat` of the new name would often fail.

**Tests.** `TestRenameOfDirectoryWithBindMountHasOneWinner` fails without the fix. `TestRenameOfUninspectableCallerHasOneWinnerBesideAnotherLookup` is the expected failure.
