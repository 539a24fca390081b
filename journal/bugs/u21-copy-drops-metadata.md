# U21: backups dropped metadata silently

**Found by** an independent test.

**The immutable flag** was never read. An inode now gets it last: a file once it has all its names, and a directory once it is complete. A directory fails instead if a path has failed meanwhile or shards are used, because nothing could complete it afterwards. The copy clears no flag. FUSE does not pass it to `statx`, so a mount reports it in the attribute of U12.

**Access times** were changed by the reads of `--verify`, and by the listings of a repeated copy. Local files are now opened with `O_NOATIME`.

**Test.** `TestRecursiveCopy/*/flags`.

## rclone

rclone 1.60 drops the set-ID and sticky bits. A tree with every kind of metadata also showed that it drops ACLs, and the owners and modes of directories, so that a restore makes private directories public. The manual now saves those with `getfacl`, which costs a listing of the tree for each backup. It lists each directory after its entries, so that no user can change one while root restores in it. `TestManualKeepsWhatItsTableSays` compares a random tree after both this procedure and that of restic.

## A credential with a byte order mark

It was reported as damaged, with the advice to remove it, because `pem.Decode` skips a first line that does not start with `-----BEGIN`. It is now read like the configuration files. `TestLoadAcceptsTheEncodingsOfEditors` shows it.
