# Who checks permissions

**Problem.** The mount checked permissions in its handlers, with the user and group IDs of each request. The kernel sends no request for `inotify_add_watch`, the open of a FIFO, `connect` or the `fs.protected_*` rules, and without `default_permissions` it checks nothing for them (`fuse_permission`). A request carries no capabilities, and for a caller outside the PID namespace, no thread through which to find its groups.

**Choice.** `default_permissions`. Nothing else reaches a call that makes no request. `TestPermissionsMatchLocalFilesystem` compares 23 calls on 36 files by 11 kinds of caller with a local directory, and its twin does so from outside the mount's PID namespace. The option alone left four gaps:

| Gap | Source (Linux 6.12) | Repair |
|---|---|---|
| The kernel checks its cache, and discards a reply that any other update has overtaken | `fs/fuse/inode.c`, `fuse_change_attributes_i` | After a remote change, the mount stats its own inode until the cache agrees. Without that, `TestRemoteChmodDecidesNextCheck` fails. |
| A remote `chmod` can commit between the check and the change | | The transaction checks again, with capabilities and ID maps from `/proc`, which are read only if the mode bits deny |
| `fchmod` is checked against the cached owner, without a request | `fs/fuse/dir.c`, `fuse_do_setattr` | The second check refuses a former owner. A new owner can still get a false `EPERM`. |
| `CREATE` can find a file that the kernel never checked | `fs/fuse/dir.c`, `fuse_atomic_open` | The mount checks it, and in doubt answers `ESTALE`, on which the kernel starts over |

A wrong guess: that a caller who cannot be inspected may be trusted for every `SETATTR`. The kernel checks nothing for `chown(-1, -1)`, so anyone could clear a setuid bit. The comparison found it.

## Cost

The kernel sends a `GETATTR` for each directory that it searches, so a component costs two requests instead of one.

| Requests, six components | Before | After |
|---|---|---|
| `stat` | 7 | 13 |
| `open`, `read`, `close` | 10 | 17 |
| Create, write, close, rename | 23 | 45 |

That `GETATTR` looks like a `stat`, which must report the directory's times. No lease on those lasts while the directory changes, so each component would cost a round trip. For a directory that has changed within 5 s, the mount therefore reads the caller's system call, and for a `stat` follows its walk, to prove that the times are not needed.

An otherwise idle 32-core machine, three nodes, three alternating runs. The first four rows are `scripts/bench-paths.sh`, and the others `nereid bench small-files --duration 2s` on four mounts. The later commit also has that day's changes to the page cache and the disk, so the last two rows are not this change alone. The middle build also had buffered reads on.

| | Before (f637631) | Always read the times | Chosen (99f7bc3) |
|---|---|---|---|
| `stat`, µs | 177, 143, 192 | 427, 372, 372 | 432, 490, 453 |
| `open` and `close`, µs | 177, 205, 170 | 389, 314, 375 | 342, 359, 369 |
| `stat` while all six directories change, µs | 411, 417, 403 | 3,437, 2,976, 3,402 | 1,385, 1,370, 1,369 |
| `open` and `close` likewise, µs | 444, 452, 390 | 3,700, 3,350, 3,711 | 1,014, 1,014, 894 |
| Small files/s, separate directories | 2,713, 3,494, 3,734 | 1,903, 2,325, 2,426 | 2,479, 2,684, 2,677 |
| Small files/s, one directory | 792, 918, 937 | 617, 655, 653 | 750, 793, 838 |

The script's unchanged directories are under 5 s old, so the chosen design inspects its callers there too. That probably explains its loss in the first row.

## Why not one request per component

These were rejected from the source, and not built.

- **A short attribute timeout in the `LOOKUP` reply** would answer the check that follows. The same timeout serves `fstat` of the directory (`fuse_update_get_attr`), lasts at least a tick, and starts only when the caller runs.
- **Cached entries, validated in the `GETATTR` of their directory**, would survive a paused mount, because every step still makes a request. But `fuse_reverse_inval_entry` takes the directory's lock, and a create sends the same `GETATTR` while it holds that lock. Only inspection tells the two apart, and not for every caller. It would also need a lease on the version of every busy directory. This is the one route to the old cost.
