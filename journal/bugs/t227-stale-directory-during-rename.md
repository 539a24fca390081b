# T227: a lookup during a local rename returns a replaced directory

Open. An independent tester's history check found it, with no fault. Version 3 has it too.

1. Mount A has cached the directory X under the name D, and begins `rename(D, elsewhere)`.
2. Mount B replaces D with Y, by `RENAME_EXCHANGE`, and returns.
3. A `stat`, `open` or `readlink` through D begins on A, and reaches X, although D has since been only Y or absent.

A script that forces this order was stale in 200 of 253 rounds at dc4b0d9, in 163 of 228 at c351041, and in none of 228 without its trigger.
Random calls showed it in 4 of 100 histories.

**Cause, by reading.** `findMove`, `waitForMove` and `repeatMovedEntry` in `mount/dentry` answer the LOOKUP with the cached node whenever
the rename commits. The store renames by name, so it has moved Y. The lookup returns the cached node even if it has just found another inode or none.

**Fix to try.** Repeat the entry only if the store has moved that inode and the lookup has found no other. The name can be used again on another
mount before the rename's reply arrives. There is no Go test yet.
