# K9: a remote rename detached bind mounts

**Found by** a review of the kernel's source. Writes to the new path then went to the directory beneath.

**Cause.** The new name got a new node, and the failed revalidation of the old one made `d_invalidate` detach every mount on or below it.

**Fix** (`submounts.go`). The mount follows its `mountinfo`. A directory with a mount on or below it keeps its node under a new name, so `d_splice_alias` moves its entry. If the old name is looked up first, the mount finds the new path in the store and looks that up itself.

**A second fix** covers other namespaces, such as those of containers, whose changes nothing reports. When a cached directory vanishes or appears under another name, the mount reads the table of each namespace in `/proc`. It spends at most a quarter of its time on that.

**A third fix** covers several changes before the first lookup. If the new path needs a name that the kernel still has for another directory with mounts (`mv b c; mv a b`, or an exchange), that one first goes to a [placeholder](k16-former-parent.md), and then to its own path. If the old parent has been removed, its surviving subdirectories move. A failed search for the new path gives `EINTR` instead of detaching. So does a [late revalidation](n41-getcwd-after-local-rename.md); by the source of 6.12 that detaches the mounts, but the test on 7.3 did not show it.

**A fourth fix** (`filemove.go`) covers a mount on a file, which this entry once called impossible. `d_splice_alias` moves only directories, but `vfs_rename` moves any entry with its mounts. So the mount renames the file itself, and answers that request without a commit. For a mount in its own namespace the kernel gives `EBUSY`, so the temporary thread repeats the call in an empty private namespace. With three processes polling, 300 of 300 renames lost the mount before, and none of 1,500 afterwards. That load also lost a directory's mount about once in 300, before and after the third fix. A search that overlaps a move now removes nothing from the table, and 900 renames then lost none.

**A fifth fix** (`formerparent.go`) covers a local `rmdir` or replacement of the former parent before either name is looked up, which an independent test found. That request starts the move and gives `ESTALE`, which the kernel retries once, because its caller holds the lock that the move needs. With `EINTR`, `fuse_rmdir` detached the mount itself on Linux 6.1, in 9 of 9 runs. Removals of directories now cause one search a second too.

**A sixth fix** (T142) covers the `ESTALE` of that removal, and of the new path while the former parent is locked, which `d_splice_alias` only tries. The kernel repeats a call once, and did so before the move had ended. The first GETATTR of that repetition, which holds no lock, now waits for the move (`TestMovedMountPointResolvesWhileFormerParentIsLocked`, `TestRemovalOfFormerParentWaitsForMove`).

**A seventh fix** covers a file whose directory is itself a bind mount, which an independent test found. The own rename crossed that mount, and now uses a clone of the root without any (`TestBindMountOnFileInBoundDirectorySurvivesRemoteRename`). That test also found that `df` detached a mount at its temporary name, which now resolves.

**An eighth fix** covers several renames in a row while processes poll the names, which an independent test found. It had three causes:

| Cause | Fix |
|---|---|
| Only the last former name was remembered, so a revalidation of an earlier one failed | Every former name is kept while the directory has a mount. Its revalidation gives `EINTR` unless the mount table shows the directory there. |
| The mount's own move kept an outdated path, and sent the directory to a placeholder | It reads the path again while that or the directory's change time differs |
| Another lookup moved the node on between the decision and the reply, which then had a new node | That lookup starts again |

On a busy machine, batches of five renames to distinct names lost the mount in 9 of 216 before, and in 0 of 319 afterwards. Between two names they lost it in 22 of 223 before, in 3 of 194 with the first two changes, and in 1 of 627 with all. A build with a trace lost none of 917. Only the first cause has a forced test, `TestLateRevalidationKeepsBindMountThroughSeveralRemoteRenames`.

**A ninth fix** covers the rest of those batches. The suspect, `IsRevalidating` under signals, was wrong: a waiting thread wakes at most twice. A trace of every failed move and of every error given to a revalidation showed the first cause below, 3 times in 1,546 batches on a busy machine. One of them gave a revalidation `ENOENT`; none lost its mount on Linux 7.3, so the earlier 1 of 627 is not proven to be this. The others were found by reading, and each has a forced test that failed before.

| Cause | Fix | Test |
|---|---|---|
| A lookup that had read an earlier name moved the entry back during the mount's own move. The path and the change time were unchanged, so the move counted as impossible, and the old name got `ENOENT`. | The move repeats if another thread's lookup has moved a directory meanwhile | `TestOutdatedLookupsDoNotFailTheMoveOfABindMount` |
| A file had only its last former name, although it moves twice if its old name is looked up first | A node keeps the names of all its remote moves | `TestLateRevalidationKeepsBindMountOnFileThroughSeveralRemoteRenames` |
| `fuse_dentry_revalidate` of Linux 6.1 and 6.12 passes a pointer into the entry's name. A request that is queued during a move has the old parent and length, and the new bytes. This also concerns local renames. | Those mixed names count as former names | `TestRevalidationWithMixedNameKeepsBindMount`, which replaces the name itself |

**A tenth fix** covers a mixed name that is ambiguous, which was found by reading. It can be the name of another cached entry, the whole new name, or the mixed name of an earlier move (`mv one done_1; mv two done_2`). The reply then had another node, which detaches the moved entry, or it resolved a name that another client had removed. If the two names differ in length, the terminator is not the last byte of the request, which proves the move. Such names now have keys of their own, and the latest move owns each. `TestRevalidationWithAmbiguousMixedNameKeepsBindMount` replaces the name itself, and failed before in 7 of its 8 cases. The kernel's own race was not forced.

**A failed attempt.** That first lookup was answered with `ESTALE`, so that the kernel would repeat the call. It detaches the entry, on Linux 7.3 too. `fuse_dentry_revalidate` spares it only for `EINTR`, `ENOMEM` and success, which would resolve a name that has gone.

**What remains.**

- A mount on a file with several links, or whose old directory has been removed, or that is not regular. One that another namespace has made within the last second. Without `CAP_SYS_ADMIN` one in the mount's own namespace, and any on a read-only mount.
- A local removal of the former parent, for a mount that another namespace has made within the last second.
- T142 after 5 s of that wait, and for callers with thread ID 0. `TestMovedMountPointResolvesWhileFormerParentStaysLocked` is its expected failure.
- A mount on a file that leaves a directory that is a bind mount, and returns. The first test of the seventh fix showed this, and its cause is not established.
- An independent test lost the mount on a file in 2 of 964 single renames, with `EEXIST` from the own rename. A move to the current name is now skipped, which has no forced test.
- On Linux 6.1 and 6.12, by reading: a mixed name that results from a local exchange, or that is well formed, as when both names have one length. If another cached entry has the latter, the moved one is detached. If it is the whole new name, a call on the old name that overlaps the move succeeds.
- A late revalidation that the mount cannot recognize.
- Mounts in a namespace without an inspectable process, as for a sidecar, or made since a search that has just ended. No request shows them. Moving every directory would give `EINTR` after each remote rename.

**Cost.** A renamed file with a mount gives `EINTR` at its new name too, and lookups of renamed files cause one search a second. That `EINTR`, which has no effect, and a listing of each ancestor. The first lookup of any directory makes one `poll` call. With 600 processes on an overloaded machine, the first `stat` of a remotely renamed directory took 14 to 27 ms instead of 3.5 ms, and that of 500 took 1.1 to 2.3 times as long.

**Tests.** `TestBindMountSurvivesLocalRemovalOfFormerParent`, `TestBindMountsOnFilesSurviveRemoteRenames`, `TestBindMountsSurviveSeveralRemoteChanges`, `TestLateRevalidationKeepsBindMountOfRemotelyRenamedDirectory`, `TestBindMountSurvivesRemoteRename`, `TestBindMountInOtherNamespaceSurvivesRemoteRename`. `TestBindMountOnHardLinkSurvivesRemoteRename` is the expected failure.
