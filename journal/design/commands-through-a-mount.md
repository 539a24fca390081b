# Commands through a mount

**Problem.** A user has no credential, and `write` and `wait` took a path in a mount as one from the root of the cluster (G16).

- **Translating the path was rejected** for these commands, because the connection would still need the credential. `snapshot diff` and `quota` translate, because they need one anyway. `rm` does not: before Linux 6.6 nothing tells the root of a mount from that of another cluster.
- **A write is a transaction on a descriptor,** in calls of 4 MiB. A new file is an `O_TMPFILE` that is linked afterwards, so `wait` never sees it empty.
- **A wait is an ioctl on a directory,** which watches one entry at its leader. inotify sees no other mount. Resolving the whole path in the mount would be wrong for absolute symbolic links and bind mounts, so the kernel resolves it again after each wakeup, and every 2 s.

## Measurements

Three nodes and one mount on a shared machine. `dd` produced 200 MiB in writes of 4 KiB.

| Case | Seconds in each run |
|---|---|
| `dd > FILE` | 87.6, 82.6 |
| `dd \| nereid write FILE` | 0.89, 0.73 |
| From the start of `touch` to the exit of `nereid wait` | 0.019, 0.012, 0.014 |

A wait outlasted 33 s without a majority, in which `--timeout 1s` ended another after 1.03 s.
