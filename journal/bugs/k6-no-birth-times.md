# K6: a restore on a filesystem without birth times

Known from the review of [restored disks](../design/restored-disks.md), and shown by an independent test of restores on `mkfs.ext4 -I 128`.

**Symptom.** A restored marker got its former inode number. The node voted at once, and a read returned the bytes from before an acknowledged write.

**Cause.** The fingerprint used the birth time without checking that `statx` had returned one.

**Fix.** Without a birth time it uses the file handle, which includes the inode's random generation. Without handles either, every start counts as a restore.

**Cost.** On a filesystem without birth times, the first start after the upgrade waits for all peers. On one with neither, every start does.

**Test.** `TestFingerprintWithoutBirthTimeDistinguishesAReusedInodeNumber` in `internal/cluster/node`.
