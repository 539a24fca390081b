# Immutable files and the page cache

**Problem.** A 4 KiB read of a reference file in the mount's cache took 34 µs, and 1.8 on ext4. A read of the kernel's page cache is not atomic against a change, so only a file that cannot change may use it.

**Outcome.** The flag is built. The page cache was built in fc8bcc6, matched ext4, and was removed because it gave a stale answer. The target of 1.5 times ext4 is missed, and its floor without that cache is an empty request, 24 µs.

## The flag

| Location | Decision |
|---|---|
| The stat key alone, with a condition on each update | Not built: a condition makes a commuting update take an exclusive lock, which would serialize the changes of a directory. |
| The access key alone | Not built: each write would read one more key at its apply. |
| **Both** | Most transactions already depend on the access key. An unlink or a rename adds one check for an inode that it has not read. |

## The cached handles, now removed

An open stored a **seal** in the pin of its session, and `chattr -i` gave `EBUSY` while a live session had one.

Passthrough reads of the mapping inode would share the pages of mappings. But its size is a multiple of the page length, so a read would return zeros beyond the end. The main inode has the right size, and the read gate covers it during a pause.

The kernel refuses cached and passthrough handles of one inode together. A node therefore keeps its mode while it is open. An open that needs direct I/O on a cached node gets `ESTALE`, and the kernel's retry gets a new node.

`chattr` opens the file itself, and the kernel opens it once more for the ioctl. The first design would have given it `EBUSY` for its own handles. The kernel's handle now has no state, and the caller's does not count.

A seal costs three commits at the first open of a mount, so files below 4 MiB keep direct I/O. That threshold was not tuned. Linux 6.1 keeps its [buffered reads](older-kernels.md), with one request for each call.

## Result

300,000 random 4 KiB reads of a cached 128 MiB file, alternately, at a load average of 119:

| Filesystem | µs for each read |
|---|---|
| ext4 | 1.84, 2.05, 1.65 |
| An immutable file | 1.84, 1.94, 1.62 |

With a mount stopped by `SIGSTOP`, `chattr -i` on another gave `EBUSY` for 11 s. After a write, a read of the stopped mount waited, and gave `ESTALE` once it continued.

## Why it was removed

An independent test ended a mount, by `SIGTERM` and by `SIGKILL`, while a program kept its descriptor. Another mount cleared the flag and overwrote the file, and the program's `pread` returned the old bytes. The kernel permits every call once the gate's fanotify group is closed, and a cached read never notices the end of its connection. None of these was built:

| Option | Obstacle |
|---|---|
| The mount or its guard drops the pages first | A forced unmount gives no notice, and both processes can be killed together. |
| The guard keeps the gate closed until the last descriptor is gone | A service manager kills it at the restart. |
| `FUSE_AUTO_INVAL_DATA` with a short attribute timeout on sealed nodes, which the removal of the flag outwaits | The most promising, because the kernel enforces it. But that capability applies to the whole connection, and the rules for permissions and sizes assume zero timeouts. |
