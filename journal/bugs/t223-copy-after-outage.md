# T223: `copy_file_range` gives `EIO` after an outage of its mount

**Open.** Found by [recorded fault checks](t222-stall-after-resets.md), in which a copy failed although every range had its majority.

**Cause.** The kernel shortens a copy to the cached size before the [read gate](../design/size-cache.md). A copy that begins in bytes that were appended during the outage may so have become one of 0 bytes, which programs take for the end of the file. `checkCopy` (`fs/mount/sizecache/gate.go`) fails it instead, for up to 5 s after the refresh.

**No fix is known.** The gate can only admit or fail the call, and cannot make the kernel compute its length again.

**Expected failure.** `copy_after_outage_fails.py`.
