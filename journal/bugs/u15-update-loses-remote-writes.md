# U15: `cp -r --update` lost the writes of a client that had the file open

**Found by** an independent review of the failure model, which had listed it as a limit.

**Cause.** The older file was replaced by a new inode, and nothing reveals that another client has it open.

**Fix.** One transaction truncates and writes the existing inode, and sets its owner, mode, times and extended attributes. Its condition is the ctime that the copy has read, which covers bytes, metadata and names. After a failed condition the name is judged again. A mount takes the metadata in an ioctl, and refuses IDs from another user namespace, which the kernel does not translate there.

**Rejected.** Setting the metadata after the commit would leave new bytes under old permissions after a kill, and `--update` would never correct them. A condition on the modification time alone misses a link that is added meanwhile.

**Cost.** A path fails without effect if the older file has a name that its source lacks, because that would change too. So does one of another user, who could keep a descriptor of a file that then belongs to root, and one that the caller may not write.

**Test.** `TestRecursiveCopy/*/in-place` and `unchanged`, `TestUpdateKeepsAChangeDuringItsTransaction` and `TestMetadataChangeChecksPermissions`.
