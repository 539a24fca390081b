# N42: a stale 32-bit `stat64`, a kept set-group-ID bit, and a slow exit

**Found by** independent tests of the mount and of calls during faults.

| Showed as | Cause | Fix | Test |
|---|---|---|---|
| i386 `stat64` repeated a directory's old attributes | Its number is that of `llistxattr` on x86-64, which needs only permissions | A call whose arguments all fit in 32 bits gets current attributes | `TestStatOf32BitProgramIsCurrent` |
| A non-member's write kept set-group-ID without group execute permission | The rule was that of Linux before 6.2 | A truncation clears it in its transaction. A write or `fallocate` clears it first, as a local filesystem does. | `TestChangeByNonMemberClearsSetGroupIDBit` |
| SIGTERM took 49 s in an outage if a lock call was pending | Lock changes ignored the end of the mount together with interruptions | They end with the mount | `TestUnmountEndsLockCallsInOutage` |

The fix of the set-group-ID bit was incomplete, and [has been replaced](n42-set-group-id-bit.md).
