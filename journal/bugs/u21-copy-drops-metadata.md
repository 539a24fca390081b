# U21: backups dropped metadata silently

**Found by** an independent test.

**The immutable flag** was never read. An inode now gets it last: a file once it has all its names, and a directory once it is complete. A directory fails instead if a path has failed meanwhile or shards are used, because nothing could complete it afterwards. The copy clears no flag. FUSE does not pass it to `statx`, so a mount reports it in the attribute of U12.

**Access times** were changed by the reads of `--verify`, and by the listings of a repeated copy. Local files are now opened with `O_NOATIME`.

**Test.** `TestRecursiveCopy/*/flags`.
