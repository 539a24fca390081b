# T42: a mount that could not open its nodes kept a size too high

**Found by** an independent test of the clients. After a remote truncation, `sendfile` returned zeros beyond the end, and `SEEK_END` the former size, in 1 to 2% of the calls.

**Cause.** The kernel discards the size of a reply that races with another, so only the mount's own `stat` lowers it for certain. That call failed once the mount point was renamed or detached, and in a rootless sidecar, which has neither handles nor a caller's descriptor.

**Fix.** Without its mount point, the mount attaches its connection again for the call, in no namespace (`ownroot.go`). A lasting descriptor of the root would keep `umount` from ending it. Without handles, it first walked the node's path, which an unlinked file lacks. It now uses [an alias](t52-write-refused-after-fstat.md).

A mount through `fusermount3` finds a renamed mount point, or a bind mount of its root, in `mountinfo`.

**What remains.** Such a mount that has been covered or detached, if the caller is uninspectable too. `fsopen` needs `CAP_SYS_ADMIN`, and no path leads to a covered or detached mount. A descriptor of the root that lasts only while files are open would make `umount` fail just after a `close`, because RELEASE is asynchronous.

**Cost.** A second thread for such a call.

**Tests.** `TestUnprivilegedMountLowersTheCachedSizeBelowRenamedDirectory`, `TestMountLowersTheCachedSizeWithoutItsMountPoint`, `TestUnprivilegedMountLowersTheCachedSizeForUninspectableCaller`, `TestUnprivilegedMountLowersTheCachedSizeOfUnlinkedFile`. `TestUnprivilegedMountLowersTheCachedSizeWithoutItsMountPoint` is the expected failure.
