# POSIX ACLs

**Problem.** A migrated tree lost its ACLs, and their masks became the group's bits. The [kernel checks permissions](kernel-permissions.md), so it must evaluate ACLs too. The sources read were `fs/fuse`, `fs/posix_acl.c` and `fs/namei.c` of Linux 6.12.

## A setting of the cluster

With `FUSE_POSIX_ACL`, `fuse_perm_getattr` drops the cached ACL before each GETATTR, so every check of a non-owner adds a GETXATTR. `TestUnusedACLsCostNoRequest` counts 2 for `access` of a file in the root with the setting, and 0 without.

| Way to avoid that | Why not |
|---|---|
| An attribute timeout | The mode would be stale. |
| `ENOSYS` for GETXATTR | It is permanent, and removes all extended attributes. |
| Report a mode for each caller | All callers share the cached mode, and `stat` would be wrong. |

A connection cannot gain the capability, so an earlier mount must be mounted again. Until then it fails the GETATTR of each caller to whom the mode gives more than the ACL. Refusing every inode with an ACL was simpler, but one `setfacl` on `/projects` would then stop all earlier mounts. A check that is concurrent with the first `setfacl` of an inode can still see the new mask on such a mount. An `open` or a change is then refused by the second check.

## Storage

The access key holds both ACLs. The entries of the owner, the mask and others are stored only in the mode, so `chmod` needed no change and cannot disagree with the mask.

## The mode and the ACL arrive separately

After `setfacl -b` between the two requests, the kernel finds no ACL and gives the former mask to the group. The proposal was to answer from the thread's last GETATTR. That is wrong: the kernel caches the answer, and a thread that began after a revocation can use it.

- **The mount answers with the current ACL, and invalidates the inode before the reply.** That removes the sentinel of `__get_acl`, so nothing is cached. It is also what keeps `fgetxattr` current, which sends no GETATTR.
- **If the node once had an ACL, a check gets the three entries of the current mode** instead of `ENODATA`, so the kernel uses no mode. `getxattr` sends the same request, and only the kernel's stack tells them apart. An uninspectable reader therefore gets those entries too. The first version looked for `fuse_permission` in the stack, and gave the mask to the group on Linux 6.1. It now needs the function that reads an ACL for a program.

## Traps

Each protection was removed in turn, and the test failed.

| Protection | Test |
|---|---|
| The mode alone accepts nobody whom an entry denies | `TestACLOfAnotherClientDecidesTheNextCall` |
| An ACL is set with the caller's credentials | `TestFormerOwnerCannotChangeACL` |
| A change of the ACL alone counts as one of the permissions | `TestACLChangeAfterKernelCheckDecidesTheCall` |
| The count of extended attributes says nothing about ACLs | `TestRandomACLCallsMatchExt4` |
| No former mask | `TestRemovedACLDoesNotGiveItsMaskToTheGroup` |
| No cached ACL; `withAccess` copies the ACLs | `TestRemoteACLChangeDecidesNextCheck` |
| On an earlier mount, a snapshot's inode with an ACL has no timeout | `TestSnapshotEnforcesTheACLOfItsTime` |
