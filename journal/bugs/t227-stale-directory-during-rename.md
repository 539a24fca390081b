# T227: a lookup during a local rename returns a replaced directory

Fixed. An independent tester's history check found it, with no fault. Version 3 has it too.

1. Mount A has cached the directory X under the name D, and begins `rename(D, elsewhere)`.
2. Mount B replaces D with Y, by `RENAME_EXCHANGE`, and returns.
3. A `stat`, `open` or `readlink` through D begins on A, and reaches X, although D has since been only Y or absent.

A script that forces this order was stale in 200 of 253 rounds at dc4b0d9, in 163 of 228 at c351041, and in none of 228 without its trigger.
Random calls showed it in 4 of 100 histories.

**Cause.** The fix of [N41](n41-getcwd-after-local-rename.md) answered a LOOKUP that overlapped the rename with the cached node whenever
the rename committed. The store renames by name, so it had moved Y. That answer was also wrong when it had moved X, for a call that began
after the commit. An `ESTALE` at the call's next step hid that, but only once a second, and `O_PATH` has no next step.

| Option | Result |
|---|---|
| Repeat the entry if the store has moved X and the lookup has found no other inode | Stale: B can see that D is absent before the call on A begins. |
| Always give the store's answer | Detaches X, which is N41. |
| Hold the GETATTR of the parent until the kernel has moved the entry | Chosen. That GETATTR precedes each LOOKUP, so an overlapping call has begun while D was X, if the store has moved X. |
| Detect the kernel's move by taking the parent's lock, as before | A create that is queued for that lock would hold it while its GETATTR waits. The mount reads X's path in `/proc` instead, unless the next GETATTR is of the renaming thread. |

The deliberate `ESTALE` is gone. Files, exchanges and removals always got the store's answer.

**Cost.** Paths through the parent wait for the rename of a directory out of it, for at most 1 s. If it takes longer, a call on the old name can give `EINTR`.

**Tests.** `TestCallDuringLocalRenameSeesEarlierRemoteChange` and `TestLateRevalidationSeesEarlierRemoteExchange` fail without the fix.
The script was stale in none of 221 rounds, and the history check with frequent renames passed 311 histories of 126,943 calls without an error.
Without the fix, the same check failed 13 of 305 histories, and two of its 143,634 calls gave `ESTALE`. The deliberate one probably caused those.
