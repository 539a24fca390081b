# T520: `syncfs` skipped the stores of a mount that had started read-only

**Found by** an independent test of the [fix of U8](u8-syncfs-skips-stores.md), in one run. After `mount -o remount,rw` of a `--read-only` mount, `syncfs` succeeded without committing a store.

**Cause.** The mount created no sync barrier if its flags were read-only. The kernel changes those flags without a request.

**Fix.** Only a read-only credential or a snapshot omits the barrier, because those refuse each open for writing themselves.

**Rejected.** Refusing changes after such a remount. `--read-only` is the option `ro`, which root may clear on every filesystem.

**Cost.** Two local lookups at the start of a read-only mount.

**Test.** `TestSyncfsCommitsStoresAfterWritableRemount` fails without the fix.
