# N67: `cp` mishandled special destinations and SIGHUP

Found by an independent test of the Go client and the commands.

## How it showed

In the cluster, `cp` replaced a FIFO or a device and wrote through a dangling link. A local name of 240 bytes failed. SIGHUP left the temporary file.

## Cause

Only a local destination was checked. The temporary name contained the whole name. SIGHUP was not caught.

## Fix

Both kinds of destination take the same checks. A FIFO or a device in the cluster is refused, because only a kernel can open it. The temporary name has a fixed length, and SIGHUP cancels the copy unless it is ignored.

## Test

`TestCopyKeepsSpecialFilesAndDanglingLinksInCluster` and `TestHangupOfCopyLeavesNoTemporaryFile`.
