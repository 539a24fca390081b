# U17: `nereid cp` from a mount mixed several writes

**Found by** an independent test: 12 of 15 copies of a file that another mount kept overwriting.

**Cause.** Each read of 4 MiB is atomic, but nothing related them.

**Fix.** The size and the ctime of the open file must be equal before the first read and after the last. The modification time would not do, because a writer can set it back.

**Cost.** Each append fails the copy too, unlike with `nereid:/PATH`. So did a rename, until [T261](t261-copy-fails-at-rename-of-source.md).

**Test.** `TestCommandsBesideOtherUsers/changing`.
