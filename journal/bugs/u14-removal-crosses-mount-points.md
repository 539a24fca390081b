# U14: `nereid rm -r` emptied a filesystem below its argument

**Found by** an independent test, with a bind mount in a directory of a mount.

**Cause.** Only the argument was checked, and `os.RemoveAll` crosses mount points.

**Fix.** `mountedpath.RemoveTree` opens each directory with `RESOLVE_NO_XDEV`. A comparison of `st_dev` would miss a bind mount of the same filesystem, and one of the mount table a mount that appears later. An outage ends the removal.

**Cost.** The command needs `openat2`, which is in Linux 5.6.

**Test.** `TestCommandsBesideOtherUsers/submounts`.
