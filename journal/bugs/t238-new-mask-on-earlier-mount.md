# T238: a `setfacl` opened a private directory to its group, on a mount from before `acl enable`

**Found by** a review, and shown by an independent test of the mount in 3 of 3 runs.

**Cause.** Such a mount refuses a `GETATTR` whose ACL limits the caller. But the kernel checks its cached mode, which the reply to another caller can replace with the new mask in between. Opens and changes repeat their checks. Lookups did not.

**Fix** (`internal/fs/mount/acl.go`). Once such a mount has reported an ACL of a directory, each lookup in it repeats the search check, and its entries get no timeout. The reply with the mask waits for the end of earlier timeouts.

**Rejected by reasoning.** Reporting group bits that are safe for everyone would close every such race, but `stat` would be wrong, and `chmod u+x` would store those bits as the mask.

**Cost.** One read of the directory's permissions for each of those lookups, until the mount is restarted.

**Second fix** (`decideAccessCheck`). No request follows the check of `access` or `chdir`, so those still succeeded in that race. Their `GETATTR` now fails if the attributes that it has read deny the call.

That needs the caller's system call. Reading it for each `GETATTR` of a user other than the owner took a `stat` of a path with four components from 194, 205 and 192 µs to 218, 316 and 340 µs, on a saturated machine. So a mount does that only if ACLs may be enabled. A read lease on that setting failed, because system groups have none. While such users call, the mount instead reads the setting once a second, and `acl enable` returns one second after its commit.

**What remains.** Uninspectable callers, whose `GETATTR` equals that of `stat`. By reading, also a race with both a `chown` and a `setfacl`, since the owner and root are not inspected. Those calls reveal and change nothing.

**Tests.** `TestMountThatPrecedesACLsDoesNotGiveANewMaskToTheGroup` and `TestMountThatPrecedesACLsGivesNoNewMaskToAccessOrChdir` fail without their fixes. `TestMountThatPrecedesACLsGivesNoNewMaskToUninspectableAccess` is the expected failure.
