# T48: the rename of a remotely moved directory with a bind mount kept failing

**Found by** an independent test of [K9's fix](k9-bind-mounts.md), which caused it: `ESTALE` in 20 of 20 attempts.

**Cause.** `d_splice_alias` only tries `s_vfs_rename_mutex`, which a `rename` holds during its own lookups. No other call moved the entry.

**Fix.** The mount also looks up the new path itself, until the move succeeds.

**Cost.** The first attempts can still fail without effect, as in K20. Only detaching the mounts would avoid that.

**Test.** `TestRenameOfRemotelyMovedDirectoryWithBindMountSucceeds`.
