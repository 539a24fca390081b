# K16: `..` led to the former parent of a moved directory

**Found by** a review of the kernel's source, and shown by an independent test of calls.

**Cause.** `follow_dotdot` takes `d_parent` without a request. The mount failed the permission check that follows. But `chmod`, `chown`, `utimensat` and `O_PATH` make none after a last `..`, and the requests of an uninspectable caller cannot be told from two `fstat` calls. A path above 512 bytes and a rename through a link to `..` also escaped.

**Fix.** Such a call of an inspectable caller gets `ESTALE` at the moved directory if its path, or a link that it has read, ends in `..`. For any other caller, the mount moves the kernel's entry into a placeholder below the former parent, which fails every request. A LOOKUP reply does that (`d_splice_alias`).

**Cost.** `getcwd` then shows the placeholder in the old path.

A mount without handles first reached the former parent by its path, which another directory could have taken. A placeholder in the root fixed that, but left the bind mounts of subdirectories, so that every `..` below it gave `ENOENT` (`TestPlaceholderStaysWithinBindMount`). It now goes below the nearest ancestor that the mount can open.

`__d_unalias` only tries the lock of the former parent. If that stayed held for a second, or the mount stalled, the request succeeded without a placeholder. It now gives `ESTALE`, also for a call without `..`.

**What remains.** A mount that [cannot reach its own root](t42-zeros-without-own-call.md). Failing every request there would break each job whose directory is moved.

**Tests.** `TestLastComponentIsNeverTheFormerParent`, `TestUninspectableCallerNeverReachesFormerParent`, `TestUninspectableCallerNeverReachesMovedFormerParent`, `TestUninspectableCallerNeverReachesLockedFormerParent`, `TestIndirectPathsNeverReachFormerParent`. `TestUninspectableCallerNeverReachesFormerParentWithoutMountPoint` is the expected failure.
