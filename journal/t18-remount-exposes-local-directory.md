# T18: a remount exposed the local directory

Found by an independent test of the operator's tools.

## How it showed

While `nereid mount` replaced a dead mount, a job saved three or four files on the worker's own disk, where the new mount then hid them.

## Cause

The dead mount was detached before the checks, the self-test and the new mount.

## Fix

The dead mount stays through the checks. The new one is attached beneath it, and only then is the dead one detached.

Linux before 6.5 and `fusermount3` cannot attach beneath a mount, so there the directory is still exposed between two steps. Mounting on top would close that gap, but would leave a dead mount behind each `umount`.

## Test

`TestReplacementOfDeadMountNeverExposesTheLocalDirectory`.
