# N56: a dead drive stays healthy

Found by an independent test of disks.

**Symptom.** With `--engine-directory`, three drives died 30 s apart while only small files were written. Their nodes stayed live, nothing was rebuilt, and up to 65 of 100 files were unreadable.

**Cause.** Only the I/O of chunks could fail a node whose engine is on another drive. The marker's errors were only logged, and a rename may not reach the drive at all.

**Fix.** The payload store rewrites and syncs its version file at least every 10 s, with direct I/O. Any error but a full disk stops the node, as a failed sync of a chunk does.

**Cost.** One write of 4 KiB per 10 s keeps an idle drive from spinning down.

**Test.** `TestIdleStoreStopsTheNodeWhenItsDriveFails` in `internal/storage/payload`.
