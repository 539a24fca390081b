# Access to snapshots

The store keeps a named snapshot as a timestamp at which its metadata ranges answer reads. This page is about how users reach it.

## The mount

| Option | Verdict |
|---|---|
| Nodes of a snapshot in the live node table | Rejected without a trial. `dentry`, `sizecache`, `mapping` and `transfer` key their state by inode, and each would need a second case. |
| A second FUSE mount for each snapshot, mounted on demand | Rejected without a trial. It needs a mount in each directory and namespace, and a mount below a directory prevents its removal. |
| **A wrapper of the handler, selected by a bit of the node ID** | Chosen. The live server only had to separate the source of `copy_file_range` from its destination. |

Files of a snapshot use the page cache. Direct I/O would give `ESTALE` at the instant of a deletion, but has no shared mappings, and would need the live mount's rules for io_uring and pinned buffers. A sweep drops the pages of a deleted snapshot instead, so a handle fails within two seconds.

Three traps shaped the rules:

- **A virtual name cannot be created,** because the kernel gives `EEXIST` after a successful lookup. The first version (dd89fee) failed the lookup of a caller that was creating that path. `mkdir -p .snapshots/NAME/new` then created a real `.snapshots`, which hid the snapshots, instead of giving `EROFS`. Now only a rename replaces the virtual name. It exists only in directories that a snapshot contains, so an archive with such a name still unpacks, and a cluster without snapshots behaves as before.
- **A version bypasses its former ancestors.** If a private directory is cleaned and then opened, `private/inner/.snapshots/old` would show what nobody else could ever read. The lookup of a version checks the search permission of the ancestors in that snapshot.
- **restic needs stable inode numbers, and `cp` needs different ones.** `mount --snapshot` has its own `st_dev`, so it keeps the live numbers. `.snapshots` adds a hash of the timestamp.

## Diff

A rename is reported for files only, so a consumer needs no order among nested renames of directories. The extent maps are merged interval by interval, and only intervals with different sources are read, so compaction and recoding cause no false `modified`.

rclone 1.60 exits with status 0 and skips each path of `--files-from-raw` that has a control character, unless the list uses its own encoding. Of 15 unusual names it skipped 5, and 3 with `--no-traverse`. `--rclone` applies that encoding. It still cannot open a name with U+201B, and reports that only without `--no-traverse`, so the manual omits that flag.

## The soak

A snapshot is one read of the whole modeled tree, within the interval of its command. Namespace calls in one tree share ranges, which pass timestamps on. A second workload therefore writes files in five directories from different mounts in turn, and the snapshot must hold a prefix of those writes.

The nodes of a soak share one clock, and neither a time namespace nor `libfaketime` shifts the wall clock of a Go program. The hidden flag `--simulated-clock-skew` gives each node process a random offset instead.

| Build | Snapshots checked | Result |
|---|---|---|
| Unchanged, seeds 1 and 3 | 47 and 136 | No violation |
| A collector that ignores snapshots | 45 | 11 violations. A first run of 30 s had passed. The mount of the first read can answer the second from its caches, so that now uses another. |
| Without the barrier's pause (7eba068), seeds 1 and 2 | 45 and 174 | **Not detected.** Six busy nodes probably pass the highest timestamp on between any two writes. Only disjoint replica sets test the pause. |
