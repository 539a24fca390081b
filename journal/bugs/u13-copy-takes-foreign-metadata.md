# U13: root's copy made a user's bytes set-user-ID root

**Found by** an independent test. A user planted a symbolic link to a set-user-ID file at the destination of a running `nereid cp`, or a file with the size and the time of a source of `cp -r`.

**Cause.** `cp` resolved the destination again at its commit, and took the metadata of whatever it found. `cp -r` took any file of equal size and time for its earlier result, and then gave it the source's owner and mode. Both resolved links with `EvalSymlinks`, which `fs.protected_symlinks` does not restrict.

**Fix.** The kernel resolves the destination once. Descriptors of its directory and of the existing file are kept, and only that file supplies metadata. Another entry at the commit fails the copy, unless it has exactly the copy's permissions, as after a concurrent copy. A set-ID file with several names is refused, because a user can plant a hard link before the start. An earlier result must have the source's owner, which is checked again through the descriptor that changes it.

**Rejected.** `O_NOFOLLOW` at the commit alone leaves hard links and a swapped parent. `--verify` does not make a foreign file safe, because its owner can keep a writable mapping.

**Cost.** A repeated `cp -r` copies a file again whose owner has changed.

**Test.** `TestCommandsBesideOtherUsers`: `planted`, `foreign` and `nosymfollow`. `TestRecursiveCopy/migration` had expected no copy after a `chown`. It now expects that after a `chgrp`, and one copy after a `chown`.
