# N38: mounts that filled one mapped array got `EIO`

**Found by** a test with numpy. Each MiB had about 131,000 runs of changed bytes, and `msync` failed after 30 s.

**Cause.** A merge of the runs into the current bytes depended on the version of the whole file, so the mounts failed each other. After three attempts each run became an extent.

**Fix.** The new condition `EXTENTS_UNCHANGED` holds if the extents of an interval are no newer than the snapshot and cover as many bytes. If another client keeps writing within the interval, the runs are halved until at most 256 remain beside its bytes.

**Cost.** If the file has changed, a replica visits up to 4,096 extents for such a commit.

**Test.** `TestDenseWriteChangesNeedFewCommitsBesideAnotherWriter`.
