# T18: a remount exposed the local directory

Found by an independent test of the operator's tools.

## How it showed

While `nereid mount` replaced a dead mount, a job saved three or four files on the worker's own disk, where the new mount then hid them.

## Cause

The dead mount was detached before the checks, the self-test and the new mount.

## Fix

The dead mount stays through the checks. The new one is attached beneath it, and only then is the dead one detached.

Linux before 6.5 cannot attach beneath a mount. There the new mount covers the dead one, and its process detaches that when it ends. A further replacement removes all dead mounts but the lowest first, so they do not accumulate. The cost is that the dead mount shows for an instant after an external `umount`.

## A second fix, for `fusermount3`

This entry called that impossible, because `check_perm` in its source refuses a dead mount. But mounts move with their directories, and `vfs_rename` refuses only the mount points of the caller's namespace. So the mount (`exchange.go`) puts a second dead mount on a temporary sibling, and a child in an empty namespace exchanges the two directories. The mount point gets its new mount under the temporary name, and is exchanged again. Its path gives `ENOTCONN` throughout.

The cost is two child processes and two more calls of `fusermount3`. After a failure or a kill in between, the path has the temporary directory with its dead mount, which the next start replaces. The original can remain as `.nereid-replacement*`.

## What remains

The exchange needs user namespaces and a writable parent. It is not tried in a filesystem that may be shared, where it could detach other machines' mounts. Without it the user has only `fusermount3`, which mounts on a directory that this user can enter and write, as its jobs then can. `TestUnprivilegedReplacementInUnwritableParentNeverExposesTheLocalDirectory` is the expected failure.

## Tests

`TestReplacementOfDeadMountNeverExposesTheLocalDirectory`, and on Linux 6.1 `TestReplacementOfStaleMountsNeverExposesTheLocalDirectory`. `TestUnprivilegedReplacementNeverExposesTheLocalDirectory` runs as root without `CAP_SYS_ADMIN`. No other user has been tested, because only root could open `/dev/fuse` on the test machine.
