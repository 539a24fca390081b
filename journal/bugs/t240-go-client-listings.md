# T240: two wrong answers in the listings of the Go client

**Found by** an independent test.

- `Info` of a snapshot's directory entry succeeds without search permission on the directory. `Snapshot.Stat` and the live `Info` give `EACCES`.
- `Seek(0, io.SeekCurrent)` between two `ReadDir` calls restarts the listing, so names repeat.

Seen against package `os`, without a test, and not changed: a path with a trailing slash needs search permission on that directory, and `MkdirAll` of a file gives `EEXIST` instead of `ENOTDIR`.

**Cause.** `describeEntry` (`client/snapshot_file.go`) reads the inode without credentials. `File.offset` stays 0 during a listing, so that `Seek` looks like a rewind; by reading, `SnapshotFile.Seek` is the same.

**Fix.** `describeEntry` checks the permission. `io.SeekCurrent` restarts no listing.

**Test.** `TestSnapshotEntryInfoNeedsSearchPermission` and `TestSeekToCurrentOffsetContinuesListing`.
