# T18: a remount exposed the local directory

Found by an independent test of the operator's tools.

## How it showed

While `nereid mount` replaced a dead mount, a job saved three or four files on the worker's own disk, where the new mount then hid them.

## Cause

The dead mount was detached before the checks, the self-test and the new mount.

## Fix

The dead mount stays through the checks. The new one is attached beneath it, and only then is the dead one detached.

Linux before 6.5 cannot attach beneath a mount. There the new mount covers the dead one, and its process detaches that when it ends. A further replacement removes all dead mounts but the lowest first, so they do not accumulate. The cost is that the dead mount shows for an instant after an external `umount`.

## What remains

Through `fusermount3` no fix is possible. For a user other than root, it mounts only on a directory that this user can enter and write, so it refuses a dead mount, and the user's jobs can write whatever it accepts. `TestUnprivilegedReplacementNeverExposesTheLocalDirectory` is the expected failure. It runs as root without `CAP_SYS_ADMIN`; the rule for other users is from `check_perm` in the source of `fusermount`.

## Test

`TestReplacementOfDeadMountNeverExposesTheLocalDirectory`, and on Linux 6.1 `TestReplacementOfStaleMountsNeverExposesTheLocalDirectory`.
