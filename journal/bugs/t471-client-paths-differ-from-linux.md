# T471 to T473: a trailing slash, `O_CREAT` with `O_DIRECTORY`, and 32-bit inode numbers

**Found by** an independent test.

| ID | Effect | Cause | Fix | Test |
|---|---|---|---|---|
| T471 | In the Go client and in `nereid:` paths, `directory/` gave `EACCES` to a user who cannot search that directory | The slash became ".", whose lookup needs that permission | It is a component of its own, which only requires a directory | `TestTrailingSlashNeedsNoSearchPermission` |
| T472 | The client's `OpenFile` created a regular file for `O_CREATE` with `O_DIRECTORY` | Nothing checked that combination | `EINVAL`, as on Linux | `TestOpenWithDirectoryFlagCreatesNoFile` |
| T473 | A 32-bit program without large file support gets `EOVERFLOW` from `stat` and `readdir` | Inode numbers begin at 2^62 | **Not fixed.** It is now among the limits in `docs/semantics.md`. | `TestStatWithoutLargeFileSupportSucceeds`, an expected failure |

The kernel or the C library gives that `EOVERFLOW` for any inode number above 2^32. Numbers that are folded to 32 bits would collide, and `cp`, `tar` and `rsync` would then take different files for hard links. Left to try: a table of 32-bit numbers in each mount, which would differ between mounts.
