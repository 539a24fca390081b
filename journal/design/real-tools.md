# Real tools on the mount

The question was whether unchanged programs work across mounts with default options, and what they cost. Everything here used the real binary, three nodes and two or three mounts on one 32-core machine with one ext4 disk.

**The machine was shared and overloaded** (load average 30 to 100). A replicated commit then took 2 to 6 ms, and it suffers more from a busy disk than a local write that is never synced. The ratios rank the tools; they are not the system's limits.

## Time against the local disk

`go test ./internal/verify/acceptance -run ToolsAcross -count 3 -v`, and the same with `-run Pipeline`. Each run times the local directory and then the mounts. The tree has 50 small files and one of 6 MiB, and a script includes its own checks.

| Tool | Local (s) | Mounts (s) | Ratio of each run |
|---|---|---|---|
| tar | 0.11, 0.10, 0.16 | 6.4, 6.4, 6.9 | 59, 67, 44 |
| `cp -a` | 0.07, 0.13, 0.06 | 3.0, 2.8, 2.5 | 42, 22, 40 |
| SQLite, 4 writers | 0.24, 0.17, 0.29 | 6.5, 5.7, 6.8 | 27, 34, 23 |
| git | 1.4, 1.3, 1.1 | 19.3, 23.6, 16.1 | 14, 18, 14 |
| rsync | 0.21, 0.23, 0.29 | 2.9, 2.9, 3.2 | 14, 13, 11 |
| `make --jobs=4` | 0.76, 0.56, 0.66 | 3.2, 3.1, 3.9 | 4.2, 5.5, 5.9 |
| Snakemake | 4.1, 5.0, 4.4 | 10.1, 10.2, 9.6 | 2.5, 2.1, 2.2 |
| Snakemake, one node killed | as above | 10.5, 11.4, 11.0 | 2.6, 2.3, 2.5 |
| fio | 3.5, 3.6, 3.3 | 7.4, 7.3, 6.1 | 2.1, 2.0, 1.9 |
| venv without pip | 0.26, 0.33, 0.61 | 0.59, 0.58, 0.95 | 2.3, 1.8, 1.6 |
| venv with pip (one run, not kept as a test) | 6.0 | 39.7 | 6.6 |

The worst cases make many small calls one after another, and each call that changes anything is a commit. They were not profiled. The extreme came by accident: the first read generator printed to standard output, `PYTHONUNBUFFERED` was set, and its 120,000 writes of a few bytes took 280 s where the whole local pipeline took 7 s. The generator now opens its own file. Any program that writes unbuffered pays the same.

## Round trips of tree walks

Counts of store reads for a tree of 358 files in 66 directories showed what the tools wait for besides commits. Four changes followed:

- [A commit returns leases, and absent names need no read](writer-leases.md).
- The first missed lookup after the listing of a directory of up to 256 entries leases all its files in one round trip. It took two misses and two more round trips before.
- The second file that is then read fetches the bytes of the other small files.
- A leased stat key that counts no extended attributes answers `listxattr`, and the kernel's question for `security.capability`.

Seconds on an idle 32-core machine at d12d2b3, with the four switched off and on together, in alternating runs:

| | Off | On | Commits |
|---|---|---|---|
| `find -size` | 0.23, 0.17, 0.20 | 0.13, 0.16, 0.17 | |
| `cp -a` | 3.97, 3.69, 3.62 | 2.97, 3.14, 2.74 | 1,720 |
| `tar -c` | 0.49, 0.47, 0.52 | 0.46, 0.50, 0.50 | |
| `tar -x` as root | 4.28, 3.86, 3.96 | 3.79, 3.99, 4.13 | 2,840 |
| `rm -r` | 0.88, 0.97, 0.91 | 0.86, 1.00, 0.84 | 470 |
| SQLite, 50 inserts | 1.83, 1.87, 1.72 | 1.66, 1.87, 1.82 | 1,200 |

Only `find` and `cp -a` gained on one machine. The reads of `tar -c` fell from 760 to 346, which should matter across a network, where it was not timed again. The other three take 1.4 to 1.8 ms per commit, and each commit is a call that must be durable: `tar -x` makes a create, three writes and three changes of attributes per file, and SQLite ten writes and nine lock calls per insert. `git add` and `git commit` took 7.1 s in one run, with 2,800 commits. Its 256 object directories are each visited less often than once per lease, so it still makes several reads per object. A `stat` at depth 20 takes 0.85 ms, which is 21 FUSE requests.

## Waiters

Each row is 12 s of steady state: the CPU time of the three nodes from `schedstat`, and the packets of a private network namespace. Each waiter has its own path. The idle figure varied between 78 and 96 ms/s.

| | Nodes (ms/s), before | After | Packets/s, before | After |
|---|---|---|---|---|
| No waiter | 81 | 96 | 264 | 285 |
| 300 calls of `Client.Wait` in one process | 111 | 78 | 294 | 287 |
| 300 `nereid wait` processes | 765 | 130 | 7,186 | 743 |

The 300 processes themselves went from 1,019 to 107 ms/s. There were three causes, which were removed together and not measured separately:

1. Each process had a session, and so a read and a commit every 2 s. A waiter opens nothing, so `client.Wait` starts no session.
2. An outstanding call was pinged five times a second. A long poll is now pinged every 2 s. No ping at all would leave a waiter on a paused node forever, so 1.5 packets/s per process remain. The price is that a watch alone notices a silent node after 2.7 s, not 0.7 s.
3. Each watch reread its key every second to see whether the replica still led. It now waits for a change of leadership.

The second change exposed an older bug. A connection that became idle just after a ping kept its count of silent ticks. Its next slow call then sent no ping, and declared a healthy node unreachable.

Over 40 renames, `nereid wait` had exited a median of 6.6 ms (at most 12 ms) after `rename` returned. In the same run the rename took 6.0 ms and an uncached `stat` 2.2 ms. The path is the watch's response, a read of the entry, a read of the inode, and the exit of the process.

## The model test

The model test of package `fs` calls the Go API, so it cannot see what the kernel caches or checks. The one in `internal/verify/acceptance` makes system calls on three mounts and keeps descriptors open. It found:

| Difference | Outcome |
|---|---|
| `fs.protected_hardlinks` let a user link an unreadable file | Fixed in the mount |
| `copy_file_range` accepted overlapping ranges of one file with two kernel inodes | Fixed in `fs` |
| A second `linkat` of an `O_TMPFILE` descriptor gave `ENOENT` | Fixed in the node table. The first guess, that `fstat` sets the kernel's link count, was wrong: it took a `fchmod` or `ftruncate` to reproduce. |
| Another error takes precedence over `EACCES` or `EPERM` | Documented. The test accepts it only if the local call gives that error too once the permission check is skipped. |
| `chown(-1, -1)` keeps setuid, and `linkat` of a descriptor checks a cached mode | Documented, and not generated |

Manual checks added that `.` and `..` need no search permission, and that a lock on a directory holds only within one mount. The kernel sends the mount no request for either.

## Other figures

| Check | Result |
|---|---|
| pjdfstest (85a8aea), `prove -r tests` on two mounts at once | 8,798 of 8,798 on each |
| Locks of a killed mount, and of an isolated one (`-run TestLocksOf -v`, two runs) | Released after 11.4 to 12.5 s |
| A million files in one directory, from 128 goroutines of the Go client | 342 s |
| Listing them with `os.scandir` on a new mount | 3.8 s; the mount's peak RSS rose from 23 to 91 MiB |
| Listing them while both mounts removed 9,975, at and ahead of the position | Every name exactly once; peak RSS 96 MiB |
| `fsck` of a small filesystem with a dead node | Over 35 s, because each range waited 2 s for that node; now 2.9 s |
