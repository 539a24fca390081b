# T42: a mount that could not open its nodes kept a size too high

**Found by** an independent test of the clients. After a remote truncation, `sendfile` returned zeros beyond the end, and `SEEK_END` the former size, in 1 to 2% of the calls.

**Cause.** The kernel discards the size of a reply that races with another, so only the mount's own `stat` lowers it for certain. That call failed once the mount point was renamed or detached, and in a rootless sidecar, which has neither handles nor a caller's descriptor.

**Fix.** Without its mount point, the mount attaches its connection again for the call, in no namespace (`ownroot.go`). A lasting descriptor of the root would keep `umount` from ending it. Without handles, it walks the node's path, and answers those requests from its node table.

**What remains.** A rootless sidecar whose node has no name any more. Failing there would give `EIO` or `SIGBUS` after every remote truncation, although the kernel nearly always applies the size. A hidden name for the node might close the gap, and was not tried.

**Cost.** A second thread for such a call. If the kernel has dropped the name, and the holder of its directory's lock waits for the call, that gives up after 5 s.

**Tests.** `TestMountLowersTheCachedSizeWithoutItsMountPoint`, `TestUnprivilegedMountLowersTheCachedSizeForUninspectableCaller`. `TestUnprivilegedMountLowersTheCachedSizeOfUnlinkedFile` is the expected failure.
