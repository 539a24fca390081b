# T234: `..` still led to the former parent of a moved directory

**Found by** an independent test of the mount. A 32-bit program read, overwrote and deleted the former parent's files, and a 64-bit `rename` through a link to `../out` replaced one. No fault was needed.

**Cause.** [K16](k16-former-parent.md) failed the permission check of the former parent only for a list of x86-64 calls, and passed every other inspectable call. It also remembered only links that end in `..`, and only until the thread's next lookup.

**Fix** (`internal/fs/mount/caller/ascent.go`). The default is now the safe one: a call that is not known to reveal its `..` gets the placeholder of an uninspectable caller. So does a `rename`, or a call that checks no permission of its target, in a thread that has ever read a link with `..`.

**Rejected by reasoning.** A placeholder for every call is simpler, but it needs the former parent's lock, so plain calls would get `ESTALE` while that is busy. Inserting it only when the former parent is reached would wait for a lock that a `rename` holds itself.

**Cost.** More calls make `getcwd` show `.nereid-moved-N`.

**Not covered.** A link on another filesystem that leads through `/proc/PID/cwd/..`, in a `rename` or as the last step of `chmod` and similar calls. The mount sees neither the link nor a literal `..`. It was not tried.

**Tests.** `TestNoKindOfCallReachesFormerParent` and `Test32BitProgramNeverReachesFormerParent` fail without the fix.
