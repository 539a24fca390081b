# T552: `cp -r` created no directory below a default ACL with `u::rw-`

**Found by** an independent test. It is a regression of [T267's fix](t265-undelete-deviations.md).

**How it showed.** The undelete failed on every repetition, and left its temporary directory.

**Cause.** The default ACL made the mode 1700 of a new directory 1600, which was not recognized as incomplete. An ordinary user could not enter it either.

**Fix.** The recognition ignores the owner's bits, and the copy adds them before it enters the directory.

**Test.** `TestRecursiveCopyBelowDefaultACLWithoutOwnerBits`.
