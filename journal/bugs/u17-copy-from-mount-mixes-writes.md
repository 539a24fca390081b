# U17: `nereid cp` from a mount mixed several writes

**Found by** an independent test: 12 of 15 copies of a file that another mount kept overwriting.

**Cause.** Each read of 4 MiB is atomic, but nothing related them.

**Fix.** The size and the ctime of the open file must be equal before the first read and after the last. The modification time would not do, because a writer can set it back.

**Cost.** A `chmod` or a rename of the source fails the copy too, and so does each append. `nereid:/PATH` has neither limit.

**Test.** `TestCommandsBesideOtherUsers/changing`.
