# T234: `..` still led to the former parent of a moved directory

**Found by** an independent test of the mount. A 32-bit program read, overwrote and deleted the former parent's files, and a 64-bit `rename` through a link to `../out` replaced one. No fault was needed.

**Cause.** [K16](k16-former-parent.md) failed the permission check of the former parent only for a list of x86-64 calls, and passed every other inspectable call. It also remembered only links that end in `..`, and only until the thread's next lookup.

**Fix** (`internal/fs/mount/caller/ascent.go`). The default is now the safe one: a call that is not known to reveal its `..` gets the placeholder of an uninspectable caller. So does a `rename`, or a call that checks no permission of its target, that has read a link with `..`, which the registers of the call identify.

**Two regressions** of the first version, both found by an independent test. It remembered for good which threads had read such a link, and gave `statfs` a placeholder whatever its path, so plain calls got `ESTALE` while the former parent was busy. And a directory in a placeholder left its bind mounts there, because nothing had searched for them before it was unbound. Uninspectable callers had always had that second bug. `TestCallsWithoutParentStepNeedNoPlaceholder` and `TestBindMountLeavesPlaceholderWithItsDirectory` fail on that version.

**Rejected by reasoning.** A placeholder for every call is simpler, but it needs the former parent's lock, so plain calls would get `ESTALE` while that is busy. Inserting it only when the former parent is reached would wait for a lock that a `rename` holds itself.

**Cost.** The calls of 32-bit programs, `bind`, `connect` and other unlisted ones make `getcwd` show `.nereid-moved-N`, and give `ESTALE` while the former parent is busy, even without `..`. Each read of a link with `..` inspects its caller.

**Not covered.** A link on another filesystem that leads through `/proc/PID/cwd/..`, in a `rename` or as the last step of `chmod` and similar calls. The mount sees neither the link nor a literal `..`. It was not tried.

**Tests.** `TestNoKindOfCallReachesFormerParent` and `Test32BitProgramNeverReachesFormerParent` fail without the fix. `Test32BitProgramUsesMovedDirectoryWhileFormerParentIsLocked` is the expected failure of the cost.
