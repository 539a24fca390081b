# `cp` and `rm` promised less through a mount

**Found by** a comparison of both forms of a path, for which the tests of `cp`, `cp -r`, `write`, `wait` and `rm` now run twice.

| Difference | Cause | Fix |
|---|---|---|
| `cp` replaced a file that had appeared during the copy, so its writers lost their later writes | The temporary file was renamed without a condition | In a mount the rename is exclusive. After a conflict, one transaction overwrites that file. |
| `rm FILE/` and `rm LINK/` removed the entry | The slash was cut before the lookup | It is kept |

**What is left.** `wait` sees a path below `.snapshots` only through a mount, because the Go client's `Stat` enters no snapshot.

**Test.** `TestCommandsBesideOtherUsers/planted` and `TestRecursiveCopy/*/removal`.
