# N41: `getcwd` failed after a rename on the same mount

**Found by** a test with real programs: 140 of 200 renames, while other processes polled the old path.

**Cause.** `fuse_dentry_revalidate` runs without the directory's lock. If it gets `ENOENT` for the old name, the kernel detaches the entry, which the rename has moved by then.

**Fix.** A LOOKUP of the old name of a directory that overlaps the RENAME request waits until the kernel has moved the entry, and gets that directory. The next step of its call gets `ESTALE`, so the kernel repeats the call, and finds no such name.

The kernel repeats a call only once, and an independent test showed `ESTALE` during repeated renames. So a thread gets it at most once a second, and never for an exchange (`TestPathsStayValidDuringLocalExchanges`).

**A second fix** (`formerbinding.go`). The script still failed about once in 200 renames, when the mount read the revalidation only after it had answered the RENAME. For a LOOKUP of a directory's last former name, it now reads the caller's kernel stack, which shows `fuse_dentry_revalidate`. That costs two reads in `/proc`.

**A third fix** replaced the `ESTALE`, which did not always prevent a stale answer: [T227](t227-stale-directory-during-rename.md).

**What remains.** A lookup during `RENAME_EXCHANGE`, or one that a reuse of the old name overtakes. A late revalidation whose stack the mount cannot read, as without `CAP_SYS_ADMIN`. It equals a first lookup, and giving that the directory would move the entry back (`d_splice_alias`). The window ends when the renaming thread runs again, and the next lookup of the new name attaches the entry again. No reply is right for both kinds: `fuse_dentry_revalidate` keeps the entry only for success, `EINTR` and `ENOMEM`, and the program sees the last two. `ESTALE`, on which the kernel would repeat the call, was tried for [K9](k9-bind-mounts.md), and detaches the entry on Linux 7.3 too. `TestLateRevalidationOfUninspectableCallerKeepsRenamedDirectoryAttached` is the expected failure.

**Cost.** Those lookups wait for the rename.

**Tests.** `TestLateRevalidationKeepsRenamedDirectoryAttached`, `TestLookupDuringLocalRenameKeepsDirectoryAttached`.
