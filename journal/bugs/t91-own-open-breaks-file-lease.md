# T91: the mount's own open breaks a program's file lease

This describes the design before the [mapping inode](../design/mapping-inode.md) and the [read gate and size cache](../design/size-cache.md). The [known issues](../../docs/known-issues.md) have what remains.

**Found by** an independent test of the mount. It is open, and no fix has been tried.

**Symptom.** The holder of an `F_SETLEASE` write lease with a dirty mapped page gets `SIGIO`, and its calls take 45 s. In an outage, the splice barrier comes too late.

**Cause**, by reading. `callOwnMount` opens the file with `O_RDONLY`, and waits in `break_lease`.

**Test.** The script `own_open_breaks_lease`, an expected failure of `make known-bugs`.
