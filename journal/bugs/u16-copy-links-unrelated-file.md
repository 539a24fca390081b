# U16: `cp -r` linked a path to an unrelated file

**Found by** an independent test: a copied file with an unvisited name was deleted, and ext4 gave its number to a new file.

**Cause.** The table of originals was keyed by device and inode number for the whole copy.

**Fix.** The key includes the birth time. A later name must also have the ctime, the size, the mode and the modification time of the first, or it fails as changed. That covers a filesystem without birth times. Each open of a listed local file compares the birth time too.

**Cost.** The remaining names of a file fail if it gains or loses a link during the copy. A repeated copy completes them.

**Test.** `TestReusedInodeNumberMakesNoLink`.
