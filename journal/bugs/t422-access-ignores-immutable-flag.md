# T422: `access` granted `W_OK` of an immutable inode

**Found by** an independent test. ext4 gives `EPERM`.

**Cause.** The kernel checks permissions itself, and FUSE has no way to give it the flag.

**Fix** (`checkWriteAccess`). The `GETATTR` that precedes the check fails if its caller is in `access` with `W_OK`. For a directory, the kernel's stack tells that check from a search in the path. It also confirms the calls of i386, which the first version missed.

**What remains.** The call still succeeds for a caller that is not inspectable. With `default_permissions` the kernel sends no `ACCESS`, and that `GETATTR` equals the one of `stat`. A mode without write bits would make `stat` wrong, and root would still pass. A directory or a 32-bit program needs kernel stacks, and so `CAP_SYS_ADMIN`.

**Cost.** One read of `/proc` for each `GETATTR` of an immutable inode.

**Tests.** `TestAccessDeniesWritesToImmutableInodes` and `TestAccessOf32BitProgramDeniesWritesToImmutableInodes`. `TestAccessOfUninspectableCallerDeniesWritesToImmutableFile` is the expected failure.
