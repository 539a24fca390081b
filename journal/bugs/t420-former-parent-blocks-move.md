# T420: the former parent of a moved bind mount gave `EINTR` for 30 s

**Found by** `TestBindMountsSurviveSeveralRemoteChanges` on Linux 6.12, where its wait timed out. On the host it passed only because that wait outlasted the 30 s.

**Cause.** The eighth fix of [K9](k9-bind-mounts.md) fails each revalidation of a directory with mounts that the mount table does not show under that name. No search removes a directory from that set during a move. So a parent that had just lost its only mount to a placeholder failed the lookups of the move that needed its name, until the move's timeout.

**Fix** (`findDepartedDirectory`). A directory that still has its name, and that no mount table shows, may be detached.

**Test.** `TestMoveOfBindMountReplacesItsFormerParentAtOnce`.
