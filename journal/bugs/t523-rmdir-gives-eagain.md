# T523: `rmdir` gave `EAGAIN` beside the remote move of a directory with a bind mount

**Found by** an independent test, in 19 of 139 calls. They had no effect.

**Cause.** Before it removes or replaces a directory, the mount finds the paths of its children that have [mounts](k9-bind-mounts.md). A concurrent rename fails that search with `EAGAIN`, which reached the caller.

**Fix** (`keepFormerChildMounts`). It gives `ESTALE`, on which the kernel repeats the call once.

**Test.** `TestRemovalOfParentOfMovingDirectoryGivesNoEAGAIN` fails without the fix.
