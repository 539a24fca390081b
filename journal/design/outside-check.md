# The outside check

The problem: check the promises on real mounts for an hour, with failed calls in the history, in flat memory.
`internal/verify/soak/doc.go` lists the promises and their checks. All figures are from a shared 32-core machine with a
load average of 40 to 170, so the latencies are upper bounds.

## Decisions

- **Short rounds, not one long history.** A failed call can take effect at any later time, so a long history of one
  file can never be cut. A round has a fresh object and about 120 calls. Porcupine has not timed out on one. Rounds of a
  second would test little durability, so many are kept for up to ten minutes and checked again.
- **A model of the whole file, not a register for each region.** Registers cannot see a torn write or a size that disagrees
  with the data. The file has 12 unaligned blocks whose lengths differ by a factor of 64, so inline and staged writes overlap.
- **An object's ID is its mode.** An inode number is unknown if the create failed, and `mkdir` never returns one.
- **Paths start at a descriptor of the mount's root.** While a mount restarts, its mount point is an empty local directory.
- **One fault at a time, until the status is healthy.** Every call can then be attributed, and a wipe never removes a second replica.
- **Node 0 and mount 0 are not killed after the first third of a run.** A restart would hide a leak. A mount holds its
  resident memory at its soft target, so a leak there shows only once the live heap exceeds about 150 MiB.

## What it found

| Finding | Frequency | Cause | Resolution |
|---|---|---|---|
| ENOENT for every call in a live directory, without a fault | 6 in 450 tree rounds | After `rmdir` or `rename`, the kernel marks the victim that it looked up as dead. Another mount had moved it. | The request gives ESTALE and the kernel looks up again (`mount/victim.go`). Then 0 in 928 rounds. |
| Renames stall for 3 s | About every 2 minutes | Livelock. A wounded transaction retried at once, and its new shared lock coexisted with its old one. The older transaction met a lock 81 times in 2.6 s. | The retry waits for the release, and a waiter wakes on it. In the regression test, 25 s became at most 162 ms of virtual time. |
| 850 MiB stay on disk after everything is deleted | Every long run | Pebble compacts only in response to writes. One node had 45 KB of live keys in 72 MB of tables. | An idle engine compacts (`payload/idle.go`). |
| `rename` gives ENOTEMPTY for an empty target | 1 in 450 tree rounds | The kernel's cached ancestry; no request reaches the mount. | Documented. |

Two changes made the check accept more, each for an error without effect that `docs/semantics.md` now lists: that ENOTEMPTY, only
if the target can have been an ancestor; and ESTALE, only if two renames from other mounts overlap the call.

Wrong guesses about the stall: it first appeared during node faults and in unrelated rounds at once, which suggested a
stale route. The faults were a coincidence, and the other rounds only waited for the kernel's one rename lock of each mount.

Mistakes in the check itself:

- Ending a failed write at the return of its client's next write did not order it before that write. A unit test caught this.
- ENOTCONN on a descriptor from before a mount's restart was reported as an unexplained failure.

## Planted bugs

Each was built into the real binary and run with seed 2. The time is that of the whole test, which was stopped at the first finding.

| Bug | Result |
|---|---|
| A read ignores locks | 1 s: ESTALE from a create |
| A write of over 1 MiB commits in pieces | 3 s: the log ends inside a record |
| A retry is applied twice | 3 s: ENOENT from a rename that had a source |
| A live chunk is reclaimed | 11 s: fsck |
| A listing has no snapshot | 22 s: 2,501 names |
| A fold overwrites a newer write | 30 s: a read is not linearizable |
| A write does not wait for the recall of a read lease | **Missed** in 90 s. The recall is still sent, so it probably arrives before the commit returns unless the reader is isolated. |

## Open

A 10-minute run before the livelock fix had 34 calls of 2.0 to 3.4 s among 742,000. About half were renames. The others were
`mkdir` in the root and the lookups queued behind it, during a node fault at a load average above 130. Their cause is not established.

With all three fixes, a strict 5-minute run (seed 6) had no finding in 362,660 calls. It ended with 226 MiB on disk, after
1m31.483s. The check accepts 64 MiB for each node and stops there. Seconds earlier three engines were at 5 MB and three at 62 to 78 MB,
so it is not shown that every engine reaches 5 MB.

## Long runs

Each ran with `-soak.strict` on its own virtual machine with 8 cores, which it saturated. None had a safety finding, and every fsck was clean. **Four of the five failed**, on calls of over 2 s (`write-stalls.md`).

| Revision | Duration | Seed | Calls | Faults | Splits / moves | Calls over 2 s | Longest of them | Disk MiB, start / end |
|---|---|---|---|---|---|---|---|---|
| 0495848 | 1 h | 7 | 4.27 million | 373 | 869 / 14,497 | 107 | 4.5 s | 80 / 522 |
| 0495848 | 1 h | 8 | 4.00 million | 348 | 815 / 13,067 | 89 | 3.7 s | 80 / 407 |
| 0495848 | 1 h | 9 | 4.33 million | 361 | 871 / 16,655 | 92 | 3.8 s | 80 / 258 |
| 404b9b9 | 20 min | 19 | 1.54 million | 144 | 459 / 4,880 | 17 | 2.3 s | 80 / 383 |
| 404b9b9 | 20 min | 20 | 1.47 million | 143 | 455 / 4,367 | 0 | | 80 / 416 |

In the one-hour runs the sampled node went from 236–249 to 255–266 MiB, and the sampled mount from 244–248 to 251–254 MiB. Those runs predate the stricter rename rules of `test-changes.md`. The disks did not return to their starting size, and the check's allowance for each node's engine accepted that.

On 404b9b9, four separate nodes also lost power, one alone and then all together four times. All 7,033 acknowledged files and 7,033 appends were intact on another mount, no call failed, and fsck was clean.

## An independent check of delegations and 4+2 coding

A separate checker, which shares no code with the repository and is not kept in it, recorded calls through 3 mounts of 7 local nodes, on a loaded machine. It judged safety only.

Six writers each changed one file at a time: streams of writes of 1 byte to 70 KB, writes of 1 to 9 MiB, rewrites, holes, truncations and renames. Other mounts listed, examined and read those files, concurrently and directly after a write. Three appenders shared logs in bursts. The faults came one after another, without a wait for the repair: a node or a mount was killed, paused or isolated, or two nodes, a node and a mount, or all nodes and a mount were killed together. `--repair-delay` was 12 s.

| Promise | Check of the record |
|---|---|
| Visible | Each read, size and listing equals a version between the last change that had returned and the last that had begun. It is never older than an earlier observation on any mount. |
| Atomic | That version matches in length and CRC32. A failed or short write counts entirely or not at all. |
| Durable | Every file is read after its close. Those that remain, and the logs, are read again after a kill of all processes. |
| Sound | A file has exactly one name in every listing, and fsck finds no problem and no degraded chunk. |
| Appends | Each acknowledged record is present once, whole, and in the order of real time. |
| Never divergent | No change both begins and succeeds while its mount is isolated or all nodes are down. |
| A call waits through a failover | No call fails, and no read is short, because of the fault of one node. |

| Revision | Duration | Calls | Faults | Delegated writes / revocations / checkpoints | MB coded / fallen back | Violations |
|---|---|---|---|---|---|---|
| fc39fd0 | 80 s | 103,370 | 14 | 41,849 / 74 / 77 | 1,188 / 41 | 0 |
| 96795df | 180 s | 184,521 | 17 | 64,346 / 151 / 110 | 1,833 / 34 | 0 |
| 96795df | 180 s | 215,429 | 26 | 80,454 / 179 / 155 | 2,352 / 45 | 0 |
| 44633c1 | 180 s | 214,863 | 26 | 110,859 / 114 / 322 | 1,319 / 64 | 0 |
| 375166c | 180 s | 224,560 | 21 | 113,952 / 112 / 310 | 2,048 / 64 | 0 |

The second and the fifth run isolated mounts for 28 s, and had the only ten calls with EIO. The last two had longer streams. With one change deleted from each file's record of the first run, the checker reported 126 files.

Not covered: power loss (`SIGKILL` keeps the page cache, so a missing sync would pass), concurrent overwrites of one file, renames between directories, locks, mappings and `--defer-durability`.
