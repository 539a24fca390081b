# T262: `cp` to a new local file needed `/proc`

**Found by** an independent test of the fix of U13.

**Cause.** The temporary file was reached through `/proc/self/fd`.

**Fix.** `openat` and `unlinkat` on the descriptor of the directory.

**Test.** `TestCommandsBesideOtherUsers/chroot`.

A second independent test found that `cp` also needed `/proc` to recognize a source in a mount, and without it skipped the check of U17. It now asks the open file for its origin attribute. `changing` covers that call, but no Go test runs it without `/proc`, because a copy to a `nereid:` path cannot be held between two reads.
