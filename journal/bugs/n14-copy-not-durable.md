# N14: the local destination of `cp` was not durable

Found by an independent test of the Go client and the commands.

## How it showed

An image of the disk, taken after `nereid cp` had succeeded, held only the temporary name.

## Cause

The file was synced and renamed, and the directory was not synced. `credential.pem` was saved in the same way.

## Fix

Both sync the directory. `cp` syncs the whole filesystem if it may write the directory but not open it.

A later independent test found that the first fix synced the wrong directory for `LINK/../NAME`, whose path it cleaned. The temporary file was there too, so a link to another filesystem gave `EXDEV`. The kernel now resolves both.

Cost: one more sync for each copy.

## Test

`TestLocalCopySurvivesPowerLoss` mounts a copy of an ext4 image.
