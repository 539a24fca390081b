# Usage and quotas

**Problem.** One job could fill the cluster for everyone, and only a scan of the tree could find it. Accounting had to add no round trip or sync to any call, and little work to the apply path.

All times are from three nodes on one shared machine with a load average of 25 to 50.

## Where the counters are

Only the last option was built, so the costs of the others are counts of rows, not measurements.

| Option | Cost of a write | Outcome |
|---|---|---|
| One key for each project | A two-phase commit on a contended key | Rejected |
| Clients flush their own differences | None | Rejected: a killed client makes the counters drift |
| A row for the project and one for the user, in the inode's range | Two further rows, where a small append writes three | The first design |
| One counter for each pair of project and user. The four most recent are in the range's state, and the others in rows. | No row, and 18 to 20 ns without an allocation (`BenchmarkObserveUsageOfRecentAccounts`). A fifth active account costs one read and one row. | Chosen |

The state is stored with each batch in any case. It names the group that owns its changes, so both halves of a split start from the same bytes and one of them drops the changes. Rows are summed over the span of a range, so a merge only concatenates two lists.

Counters have no versions, because resolutions apply out of timestamp order. `fsck` therefore cannot read them at its snapshot. Each leader instead reports its counters less its stat keys, from one engine snapshot. No call changes that difference, and its sum over the ranges must be zero.

A stat key counts only once it has an owner. That makes the upgrade an ordinary transaction for each 64 inodes, which needs no barrier and no cursor. The root directory is counted last, and so records the completion.

## Conversion

A depth-first walk would need no queue, but misses a directory that moves from an unvisited part to a visited one, and has no atomic test for its end. A directory instead gets its project, a conversion ID and a key in one system group in one transaction. A rename out of a directory with a conversion ID converts what it moves. The conversion has ended when no key remains.

Two directories of one tree differ in their project meanwhile. Telling that from a real boundary would make all ancestors conditions of a rename. `EXDEV` is instead waived while either project has a key in the queue.

## What the first design missed

- The staged bytes of a transaction are in no counter, so `nereid write` of an endless stream would never have stopped. A transaction above 1 MiB now reads its project's usage once a second, and adds its own bytes.
- A file with links inside and outside a new project cannot have the project of both directories. It gets a flag, so that `fsck` can tell it from damage.
- The layer that serves `.snapshots` sent every `statfs` to the root. Only the test with a real mount found that `df` ignored the quota.

## Measurements

| What | Result |
|---|---|
| `nereid usage` at 10,010,101 inodes, 100 projects, 1,001 users and 24 metadata ranges | 0.043 to 0.047 s in five runs, and 0.059 to 0.068 s with `--by user`. The files were empty, and loaded in transactions of 1,000. Small files with inline bytes would fill more ranges, each of which costs one request. |
| `quota set` and `quota delete` on 100,101 of those inodes | 4.5 s and 4.2 s |
| Counting 50,052 inodes that the previous release wrote | Complete 2 s after the cluster was usable |
| From the limit to `EDQUOT`, for one writer on a mount, in two runs each | Writes of 8 MiB: 1.1 and 1.2 s. 64 KiB: 2.1 and 2.4 s. 4 KiB: 2.7 and 2.9 s. 100 bytes: 3.6 and 3.7 s. |

The delay is the time to the next checkpoint, plus up to 0.5 s for the collection and 2 s for the heartbeat. A delegated stream that takes over 2.5 s to fill a chunk or 8,192 records could therefore take 7.5 s to stop. While any project exists, a holder now checkpoints after 1.5 s instead of 5. In virtual time, ten streams of 50 writes/s stopped after 1.2 to 3.7 s. Each slow stream then costs 0.67 commits/s instead of 0.2, also outside projects, because a holder does not know the project of its file.

## Files without a name (T231)

A conversion follows entries, so it missed an unlinked open file, an `O_TMPFILE`, and the output of a running `nereid write`. Nothing said where such a file had been. The orphan record, which an unlink writes anyway, now names the directory and up to 15 ancestors from the client's cache. The ancestors are needed because `rm -r` removes the directory too. Reading uncached ones would add round trips to an unlink, so a file all of whose recorded directories are gone stays outside.

Only the last way to find those files was built.

| Option | Outcome |
|---|---|
| The coordinator scans the stat keys | Rejected: a pinned orphan is in no work index, so each `quota set` would read every inode |
| The reclaimer indexes pinned orphans in a system group | Rejected: a two-phase commit on one group for each, also without projects |
| A write checks its own file | Rejected: an idle file would never count |
| Each client reads the orphan keys of its open files when the conversions have ended | Chosen. A digest in the state that heartbeats already read signals that. It costs one read per 64 open files and conversion. |

A file keeps a project that still exists, so that an outdated list of ancestors cannot move it out.
