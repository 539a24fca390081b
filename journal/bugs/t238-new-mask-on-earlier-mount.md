# T238: a `setfacl` opened a private directory to its group, on a mount from before `acl enable`

**Found by** a review, and shown by an independent test of the mount in 3 of 3 runs.

**Cause.** Such a mount refuses a `GETATTR` whose ACL limits the caller. But the kernel checks its cached mode, which the reply to another caller can replace with the new mask in between. Opens and changes repeat their checks. Lookups did not.

**Fix** (`internal/fs/mount/acl.go`). Once such a mount has reported an ACL of a directory, each lookup in it repeats the search check, and its entries get no timeout. The reply with the mask waits for the end of earlier timeouts.

**Rejected by reasoning.** Reporting group bits that are safe for everyone would close every such race, but `stat` would be wrong, and `chmod u+x` would store those bits as the mask.

**Cost.** One read of the directory's permissions for each of those lookups, until the mount is restarted.

**What remains.** In the same race, `access` and `chdir` can still succeed wrongly. They reveal and change nothing.

**Test.** `TestMountThatPrecedesACLsDoesNotGiveANewMaskToTheGroup` fails without the fix.
