# U12: the undelete replaced and restricted live entries

**Found by** an independent test. `cp -r --update` from a snapshot replaced 29 of 40 unchanged files whose second name had been removed, replaced a file that had gained a name, overwrote files with an old modification time, and through a mount set directories to 0700.

**Cause.** A file as old as its source could be replaced. The first visited name of a file became the original, even a missing one. Modification times say nothing about the time of a write. The own snapshot was recognized by `st_ino`, which differs below `.snapshots`.

**Fix.**

- Only a strictly older file may change, and from a snapshot of the destination none.
- A mount reports the live inode number and the birth time in an unlisted extended attribute. `statx` has no birth time through FUSE before Linux 6.6, and an ioctl would need read permission on each ancestor.
- The source is such a snapshot if it is the destination's inode, or has its path below a common directory. The second case covers a destination that was removed and created again.
- When a name of a file with several is missing or older, both trees are listed once, so that the choice of the original does not depend on the order.
- A recreated directory used to lose the readers that its snapshot lacks. It must now stay as it is, so the restored entries lose those permissions instead.

**Rejected.** Taking every snapshot of the same cluster for the destination's own would stop a mirror from being updated. So would keeping each file whose ctime follows the snapshot. Deferring missing links to a second pass would leave directories incomplete until its end.

**Cost.** That second listing, with memory for each existing file that has several names. A surviving name outside the destination is not joined, because a mount cannot find it.

**Test.** `TestUndeleteOnlyCreatesMissingNames`, for all four pairs of path forms, and `TestRecursiveCopy/*/recreated`. `TestRecursiveCopy/*/update` had expected the recreated directory to become 0700.
