# N18: after a failed append, the next one overwrote other mounts' appends

**Found by** an independent test of calls during faults. A second test found the same loss without a fault on a rootless mount with callers outside its PID namespace (T1), and false `ESTALE` from overwrites of a mapped file (T4).

**Cause.** The mount told an append from an overwrite by its own estimate of the kernel's cached size, and that estimate was wrong in three ways. It rose before a write had succeeded, although `fuse_write_update_attr` keeps the size after an error. It took the size of replies that the mount makes the kernel discard. And it missed that a short page read lowers the size (`fuse_short_read`).

**Fix.** A write with unreadable arguments now reads the cached size from the kernel, with a `statx` of the mount's own. The lower bound that skips this rises only after a known synchronous call has succeeded, or from that reading, and never applies to `O_APPEND`. Such a request is stored at its offset only if a submission shows `RWF_NOAPPEND`, or if both the estimates and the kernel exclude an append. The estimate follows only sizes that the kernel can apply.

**Cost.** One call of the mount on itself for each write at the end of a file by an uninspectable caller or from a reused ring entry, and for some asynchronous appends. It was not timed. A mount that cannot open its nodes by handle has only the estimate.

**Tests.** `TestAppendAfterFailedAppendOverwritesNothing` fails a refresh after the commit, so it needs no partition. `TestAppendAfterShortPageReadOverwritesNothing`, `TestOverwriteOfOwnExtensionOfMappedFileSucceeds`.
