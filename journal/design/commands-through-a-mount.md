# Commands through a mount

**Problem.** A user has no credential, and `write` and `wait` took a path in a mount as one from the root of the cluster (G16).

- **Translating the path was rejected** for these commands, because the connection would still need the credential. `snapshot diff` and `quota` translate, because they need one anyway. `rm` does not: before Linux 6.6 nothing tells the root of a mount from that of another cluster.
- **A write is a transaction on a descriptor,** in calls of 4 MiB. A new file is an `O_TMPFILE` that is linked afterwards, so `wait` never sees it empty.
- **A wait is an ioctl on a directory,** which watches one entry at its leader. inotify sees no other mount. Resolving the whole path in the mount would be wrong for absolute symbolic links and bind mounts, so the kernel resolves it again after each wakeup, and every 2 s.
