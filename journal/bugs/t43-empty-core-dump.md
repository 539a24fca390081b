# T43: the core dump of a process with an io_uring was empty

**Found by** an independent test of the clients.

**Cause.** The kernel truncates a new core file through its handle. The mount refused every such truncation by a process with a ring, outside `ftruncate`, as a [rollback](k3-rollback-truncates-appends.md).

**Fix.** If it follows the kernel's read of `security.capability`, it now succeeds where the file has that size already, and changes no byte.

**Cost.** None.

**Test.** `TestProcessWithRingDumpsCore`.
