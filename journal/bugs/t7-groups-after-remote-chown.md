# T7: an uninspectable caller lost its groups after a remote `chown`

**Found by** an independent test with a sidecar mount. The new owner's `chgrp` gave `EPERM`, and its `chmod 2775` dropped set-group-ID. A group member's `truncate` and a capable non-owner's `chmod` failed likewise.

**Cause.** `setattr_prepare` uses the cached owner without a request. After one remote `chown`, the mount never again trusted that check for the inode, and took the caller to have no groups or capabilities.

**Fix.** The check is conclusive for the true owner, and for the mode, which the kernel requests first. For the rest, the distrust ends with the first SETATTR after the kernel is seen to cache the new owner, because the next check needs the inode lock that this request holds. If that request is denied, it gives `ESTALE`, and the kernel repeats it.

**Cost.** A non-owner with capabilities gets that `ESTALE` once from `fchmod`. A mount that cannot open its nodes by handle never sees the cache, and refuses such a caller until another local `chmod` or `chown` has succeeded, as in K20.

**Test.** `TestUninspectableCallerKeepsItsRightsAfterRemoteChown`.
