# T262: `cp` to a new local file needed `/proc`

**Found by** an independent test of the fix of U13.

**Cause.** The temporary file was reached through `/proc/self/fd`.

**Fix.** `openat` and `unlinkat` on the descriptor of the directory.

**Test.** `TestCommandsBesideOtherUsers/chroot`.
