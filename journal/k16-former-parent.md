# K16: `..` led to the former parent of a moved directory

**Found by** a review of the kernel's source, and shown by an independent test of calls.

**Cause.** `follow_dotdot` takes `d_parent` without a request. The mount failed the permission check that follows. But `chmod`, `chown`, `utimensat` and `O_PATH` make none after a last `..`, and the requests of an uninspectable caller cannot be told from two `fstat` calls. A path above 512 bytes and a rename through a link to `..` also escaped.

**Fix.** Such a call of an inspectable caller gets `ESTALE` at the moved directory if its path, or a link that it has read, ends in `..`. For any other caller, the mount moves the kernel's entry into a placeholder below the former parent, which fails every request. A LOOKUP reply does that (`d_splice_alias`).

**Cost.** `getcwd` then shows the placeholder in the old path.

A mount that cannot open its nodes by handle reaches the former parent by its path instead.

**What remains.** On such a mount, the former parent has been renamed too, and its old name reused. No path then leads to its entry, and a request with thread ID 0 names no `/proc/PID/cwd` (`TestUninspectableCallerNeverReachesMovedFormerParent`). Failing every request on the moved directory would break each job whose directory is moved.

**Tests.** `TestLastComponentIsNeverTheFormerParent`, `TestUninspectableCallerNeverReachesFormerParent`, `TestIndirectPathsNeverReachFormerParent`.
