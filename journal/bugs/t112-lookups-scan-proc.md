# T112: lookups scanned `/proc` under their directory's lock

**Found by** a trace of the soak, whose slow calls queued behind the kernel's lock of the root. It was a regression of the fix of [K9](k9-bind-mounts.md).

**Cause.** After any change of the host's mount table, the next first lookup of any directory read the namespace of every process. Other tests made 18 such changes a second. With about 700 processes, those lookups took 37 ms instead of 8 ms at the median, and the scans 14 to 22% of a mount's CPU time.

**Fix** (`submounts.go`). A directory for which the kernel has no inode can have no mount, so its lookup neither scans nor waits for a scan. A change of the mount's own namespace causes a full scan only if this filesystem has mounts on it.

**Test.** `TestFirstLookupOfADirectoryWaitsForNoScan`. The second condition has no test of its own.
