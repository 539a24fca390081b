# Open work

Each open bug, and what is left to try. [Known issues](../docs/known-issues.md) describes each ID, and its file in `bugs/` has the attempts. `make test` needs about 25 GB of free disk space at its peak.

## Broken, in the order to fix

| Kind | ID | Left to try |
|---|---|---|
| Loss | N16 | A cut-off mount now usually reports it. Give the guard its own pipes for a stopped mount, and serve dirty files first. |
| Loss | U51 | The observer is another `O_RDWR` mapping, the storing mount made the write (which needs a field of the transaction), or the writer has just failed. |
| Loss | U4 | A descriptor from before the stores; a stopped mapper, whose proof was refuted; a failed writeback; a failed registration before a failover |
| Loss | U8, K13, K15, U10 | `umount -f`, a guard that is killed, stopped or starved too, and older kernels. Their files have the attempts. |
| Wrong answer | T524, T522 | One of 1,506 trials of concurrent exchanges lost a bind mount, for no known cause. Uninspectable callers remain. |
| Wrong answer | T238, T422, U36 | The first two remain for uninspectable callers. U36 has not recurred, and T433 may have been it. |
| Hang | T559 | Bound the extension of a timeout while the range commits nothing. |
| Collapse | T455, T228 | 30da106c collapses alike. An idle cluster of 12 nodes and 50 mounts takes 2.2 cores: stop the timers of idle mounts, and pause the balancing of leaders. No fix of these has run on separate machines, or with 2,000 sessions. |
| Failed calls | T521 | A regression of its fix: a change that fails in an outage delays the locks of other files. Record the owners instead of the inodes. |
| Failed calls | T233, K34, T530 | Extend timeouts by the sync latency. `open` with a read-only credential fails from a delay of 1.4 s. T530 needs a field in the heartbeat. |
| Memory | T570 | Compare heap profiles of a mount after 10 and 40 minutes of the soak, and compare 30da106c. |
| Space | U23, T13, T102 | The first two need a redesign, and were not attempted. T102 is narrowed. |
| Stalls | U41, T404, U6 | One attempt at U41 failed. T404 is a regression of U4's fix, and no way to narrow its wait was found. No limit refuses `open`. |
| Failed calls | T555 to T558 | Deviations of `cp -r`, with no attempt. T558 is a regression of U4's fix. |
| Failed calls | U7, U50, T26, T232, T223, T414 | Each is narrowed, except that U6's fix widened T223. T232 and T570 fail the strict soak. |
| Failed calls | T113, T222, N36, T91, T44, T142, K20, T28, T204, N19, T234 to T237, T473 | Not worked on |
| Checks | U43, U44, U46 | CI omits the concurrent test with faults, the scripts of fixed bugs, the planted bugs and Linux 6.12. The snapshot soak misses a removed pause. K14 and T26 have markers that pass either way. Three [changed tests](design/test-changes.md) are weaker, two of them only on older kernels. So are those that check a commit through a new remote `open`, which now flushes. |

These have no expected failure: T570, U10, the rests of T521 and T524, T232's further errnos, U51 after the failure of its writer, and U4 with a stopped mapper or a failed registration. These fixes have no test: T521 for timeouts, writebacks, copies and a truncating `CREATE`, the third order of T524, and 85708706.

## The last checks

No strict soak has passed. All ran beside other load, with their disks in memory, and none has the fixes of T502 and T524.

| Check | Commit | Result |
|---|---|---|
| Strict soak, one hour, seed 5103 | 9d1c6c1c | Of 5.4 million calls and 395 faults, one call got T232's `EPERM`, and four took 2.0 to 2.4 s. It found T570. |
| With snapshots, 30 minutes on 7 cores, seed 5102 | 5d57cf66 | No wrong result in 1.6 million calls and 536 snapshots. 85 calls took 2 to 4.5 s. |
| With cut links, the same, seed 5101 | c42a2827 | It found [T550](bugs/t550-stale-name-after-local-rename.md), since fixed. 188 of 1.7 million calls took 2 to 4.4 s. |
| The concurrent test, 7 × 3 minutes with faults and the same without | 1f3c4fe3 | Passed. Its harness ends one run after 4 minutes. |
| [The promises against recorded calls](design/promise-verdicts.md), also with 36 mounts | df8d7194 | No loss or stale read in 1.05 million calls. T559 and T232 violate two promises, and most of the others were not checked. |
| The defect scripts | c42a2827 | 169 of 179. See below. |
| pjdfstest | c42a2827 | 8,798 of 8,798 |
| The mount's 488 tests on [Linux 6.12 and 6.1](bugs/u10-failures-on-older-kernels.md) | Up to 2d3d0450 | 438 and 317 passed, one failed on 6.12, and 18 and 17 did not finish. |
| `make demo` in a fresh clone | a08c3171 | Passed |

| Scripts that did not pass | Cause |
|---|---|
| `inactive_mount_reports_end_of_file`, `closed_gate_kill_gives_eperm`, `expiry_loses_pinned_read`, `node_outage_inflates_snapshot` | K15, T232, N16 and U23 |
| `transactions_exceed_quota`, `read_only_forges_file_version`, `renewal_ignores_replaced_nodes` | Their set-ups meet the fixes of U33 and U18, and an expired credential. |
| `k27_leader_change_restarts_wait`, `stale_store_blocks_refill` | Each failed beside load, and passed once afterwards. The first had a write of 4.5 s. The second ended its wait before the stale store existed. |
| `open_listings_exhaust_holds` | Twice, beside a load average of over 200. In the run that was read, handshakes timed out and 1,237 sessions expired, which resembles T455. It was not run on a quiet machine. |

Not run: the overload soak, `make known-bugs`, `make planted-bugs`, and the scripts three times each.

## Leads

- Under the race detector, beside a load average of about 200, `TestManyConcurrentWritesKeepEveryByte` gave `EIO` after 25 s without a step, and the set-up of `TestKilledMountEndsWriteFromItsOwnMapping` timed out. Four other tests exceeded their limits.
- One kernel `WARNING` in `fuse_evict_inode` at 6055025f, at the exit of a mount during `syncfs`. d7a976cd fixes its cause by reading, and no test forces it.
- An LMDB process once hung for 40 s after an isolation had killed its peers. It may be the robust mutex.
- By reading, a write through `O_WRONLY` may mix with another mount's earlier unsynced stores to the same bytes.
- `flock(LOCK_NB)` took 5 s while the holder repeated `close(dup(fd))`. One of 1,100 lock handoffs gave `EAGAIN`, in a run with faults.
- A killed mapper leaves the count of writable caches too high for good, which costs that file a round trip for each open.
- Two ranges once stayed on a stalled leader for 6 s after their transfers had begun.
- On 6.1 and 6.12, a torn name of equal length can equal another cached entry (by reading).
- The count of unreadable chunks can lag, which weakens T502's check of a stopped node, and a canceled decommission also ends an earlier drain (both by reading).
- `cp -r CLONE/p MOUNT/p/sub` may take the clone's subdirectory for its destination, and `--update` takes a local directory of mode 1500 for incomplete (both by reading).
- The clone's check of an ownerless engine is skipped for a block-level copy, and a `deferred-restore` that 30da106c ignored is applied by a later upgrade. A promoted clone that shares a marker directory with a restored original may supersede it (all by reading).
- With seven or more nearly full nodes, the repair of a lost one can probably still cause `ENOSPC` (by calculation). An engine that only 30da106c has opened has no recorded owner.
- No independent test has run the fixes of T228, T229, T233, T440, T422, T520, T521, T552 and T554, mounts of ordinary users, the 5+3 code, or the time bounds S3, S20 and S23.

# The targets of version 4

These figures are those of the release 30da106c.

## Losses and wrong answers

| Target | Last result | Remains |
|---|---|---|
| Mount changes A to E, and explicit restores | Built. T221 and T118 are fixed. The rests of N16 and T138, and K14, K18 and T57, are in the failure model. | SQLite's WAL mode, HDF5, conda and Java were not tried by hand after T221's fix |
| Each fix has a test that fails in version 3 | Most were seen failing | Not seen for T25, T82, T165, T175, G5 and the start-up refusals. The restore table does not compile on version 3. |
| The defect scripts, without `load/` | 108 of 114 near f4ef64c, with changes that were not merged; none shows its bug | `k1_append_flags_unreadable`, `k3_failed_aio_truncates_appends` and `failed_append_then_plain_overwrite` end in the intended refusal. `restored_cluster_reuses_inodes` is ported. `renewal_ignores_replaced_nodes` stops at an expired admin certificate (K39); a copy that renews it passes. `recover_frees_last_copies` fails its set-up. |
| The promises under faults, by an independent tester | 546,839 recorded calls from bcf9fd4 to f1b3218: no violation, and one undecided history. A stale read of immutable files ended with the removal of their page cache. At 7df147d, 423,151 calls with 24 power cuts of all nodes had no violation, two undecided histories and a clean `fsck`. | One violation of another check lost its text; five repeats showed only T232. No test had a live client that cannot pin. Tables that were damaged after power cuts are attributed to a harness that mounted its image twice; 67 cuts without that had none. |
| pjdfstest | 8,798 of 8,798 at d08293f | |
| The concurrent test with faults, 20 minutes | Seven seeds of 3 minutes at f1b3218 | |
| The mount's tests on Linux 6.1 and 6.12 | On starved emulators. 6.1: 215 passed, 94 skipped, 8 failed, 95 not run. 6.12: 331, 22, 16 and 43. | Nine failures were not read. Rerun on 6.12 `WriteIsVisibleAtOnce`, `ReadIsNeverTorn`, `MappingsOnTwoMountsMergeStoresToOnePage`, `FailedAsynchronousWriteKeepsAppendsOfOthers` and `EvictionOfPageCopiesLosesNoStore`. |
| The mount in 12,000 lines | About 18,300, in the design's packages | 6,300 lines |
| One tester each for the mount and restores | 6 and 9 finds, each with a fix or a row | Only their fixers have rechecked most fixes. Client configurations still pin no cluster ID. |
| Formats 1 to 3 open whole, also restored | Tested in CI |  |

## Overload

| Target | Last result | Remains |
|---|---|---|
| 300 writes of 4 GB with faults and no error | [Met](design/overload-at-scale.md) at c258fad and f47d000 | `fsck` ran with `--metadata-only` |
| 480 streams: no call over 2 s | 5.1 s in 80 s of load on 60 nodes at bcf9fd4, with many brief suspicions | The slowest machines |
| Both load scripts five times in a row | Streams: five of five, and once since the speed work. Large writes: no error in the last runs. | Five of each on one final build |
| Saturated links: 45 MiB/s, at most 1.6 bytes per byte | 128 writers: 60.5 at 1.50. Four writers: 39.9 and 47.7, on a busy machine. | Repeat on a quiet one |
| CPU quotas: no error | Met, with no expired session | 1.61 to 1.71 bytes per byte, mostly repeats in the first 4 s |
| The overload soak: no error, 80% of the peak | No failed call in two runs on a busy machine. Without and with faults: 126% and 100%, then 78% and 72% at 44b4664. | A run on a quiet machine: neither reached the load at which 2d6ce43 gave two `EIO`. Its cgroup v2 path has never run. |
| A node's failure stalls calls under 2 s | A coded write: at most 1.55 s in virtual time | Up to 5 s more under general overload, and the election that replaces a slow leader |
| Not built | | Credits for Raft snapshots and outbound links; queue time behind other clients' metadata; elections with round trips over 5 s |

## Speed

The scorecard ran three times on each of c351041 and 44c092f, alternately. [Performance](../docs/performance.md) has the medians and ranges, many of which overlap. A ratio above 1 is better.

| Case | Ratio | Target |
|---|---|---|
| 4 KiB write, ms | 1.27 | 2 |
| Appends/s | 1.09 | 1.6 |
| Small files/s | 1.04 | 1.6 |
| The same in one directory | 1.10 | 1.6 |
| `stat`/s | 0.90 | 1.8 |
| `ls -l`, s | 1.50 | 1.5 |
| 32 KiB reads, MB/s | 2.77 | 4 |
| 4 MiB reads, MB/s | 2.96 | 2.5 |
| Skewed reads/s | 2.05 | 3 |
| 16 writers of one file, MB/s | 2.64 | 3 |
| Handoff, 1 × 16 KiB, MB/s | 1.26 | 2.2 |
| 1 × 128 KiB | 1.33 | 1.8 |
| 1 × 4 MiB | 1.86 | 2.6 |
| 64 × 16 KiB | 1.15 | 2.5 |
| 16 × 1 MiB | 1.42 | 1.7 |
| 8 × 4 MiB | 1.22 | 1.3 |
| 8 × 4 MiB, CPU s/GB | 1.23 | 2 |

| [On 60 nodes](design/handoff-on-separate-machines.md), one run each at bcf9fd4 | Result | Target |
|---|---|---|
| 180 × 4 MiB | 1.67 times MooseFS, and 61% of the limit. At bd56aec on other machines: 2.02 times MooseFS and 1.68 times c351041. | 2, and 70% |
| 480 × 128 KiB | 0.66 times MooseFS on other machines | Above 1, and three times c351041, which was not run |
| 480 × 16 KiB | 57% of the limit | 60%, and three times c351041 |
| The first with faults | No error, 81% of the rate, and 3.9 s | 90%, and 2 s |

| Path | State | Next |
|---|---|---|
| [Small streams](design/small-write-floors.md) | Even unsafe prototypes miss most targets. Their code is not in the history. | Fewer network bytes on the nodes, now 4.5 per byte |
| `sendfile` | 7.1 to 8.5 times as long as `cp`, against 4. An emulated redesign took 4.7 to 5.7. | |
| [Large writes](design/large-write-cpu.md) | The nodes' processors are the limit on separate machines | Slices, and the request's copy |
| [Small files](design/one-directory.md) | Three commits per file, each of a call. At 7df147d, `stat` gave 0.26, 1.25 and 1.37 times c351041 in three pairs; the host was contended in the first two. | |
| [Small reads](design/read-path.md) | One `/proc` call per read remains up to Linux 6.18 | |
| [Immutable files](design/immutable-files.md) | The page cache matched ext4, but was stale after a mount had ended, and is removed | |
| [The read cache](design/read-cache.md) | A second read or mapping of a 2 GiB file fetches nothing. The first took 4.7 to 8.7 s instead of 2.9 while the cache grew, on a busy machine. | Real memory pressure |
| [Lookups](design/kernel-entries.md) | `import numpy`, `git status` and `du` last took 2.5 to 8 times as long as on MooseFS | Measure again, and with every processor busy |

## Scale

| Target | Last result | Remains |
|---|---|---|
| [No node above 1.5 times the median](design/load-placement.md) | 1.06 to 1.29 in CPU time on nine nodes | Logs and chunks count as no load |
| [Upkeep under 10% of a core](design/mount-upkeep.md) | About 2 cores before the lease proxies | Measure with 2,000 real mounts |
| [One directory and one log at 2.5 times; fair queues](design/one-directory.md) | About 1.1 times. A quiet client slows 2 to 2.9 times instead of 6 to 7. | 300 appenders are no faster than at c351041 |
| Repair and scrub | The scrub is in disk order, and `status` gives the rates. Backfill in disk order was tried on modeled hard disks, and removed. | Real hard disks |
| 20,000 deletions/s | 400,000 orphans in 98 s, the last 157,000 in 10 s, on a busy machine | One node still reclaims a directory's orphans |
| [Merges](design/range-merges.md) | 1,500 seeds with 15,618 merges, and 347 merges of real processes under faults: no violation | A small, busy data range can merge and split every 10 minutes |
| 2,000 real mounts, 80 million files | T228, T229 and T233 | 30 minutes of `bench mixed`, and `docs/scaling.md`, which has mostly figures of format 1 |

## Projects

| Target | Last result | Remains |
|---|---|---|
| [Usage and quotas](design/usage-and-quotas.md) | Writers stop in 1.1 to 3.7 s. `usage` takes under 0.07 s at 10 million inodes. | Mapped stores are exempt |
| ACLs | 9,600 random calls agree with ext4 | They need `nereid acl enable` and a remount |
| Commands for ordinary users, and deployment | Built | No RHEL kernel, RPM distribution or kubelet was tested. The RPM names no license. |
| An independent tester | Four finds, all fixed | |

## Snapshots

| Target | Last result | Remains |
|---|---|---|
| The commands, `.snapshots`, `cp -r`, `rm -r` and the manual's procedures | Built, and tested in CI | |
| The history check and the simulation | 183 snapshots under skewed clocks, and 200 seeds in CI: no violation | The soak does not detect a missing pause, and one seed had 183 slow calls on a busy machine. |
| Space returns, also on full disks | Met on three nodes | A tester once saw 31 inodes 75 s after removing everything |
| Creation under 3 s with 10,000 ranges under load | 5.3 to 7.4 s on three contended cores, which were the limit | A quiet machine, also for the cost of 11 snapshots |
| `cp -r` 50 times `rsync`; `rm -r` 20 times | 98 and 116 times, in one run each on a busy machine | Three alternating runs |
| An independent tester | Nine finds, none in a snapshot's content. All pass at 29a85d5. | |

## Structure and documents

- Done: `logclient`, `chunkclient`, `capacity`, `identity`, `quorum`, `liveness`, status collection in `monitor`, the known issues, the failure model, the README, the page for pipeline authors and this journal's index.
- Done since: [the parts of `Replica`](design/structure-split.md), `cluster/recovery`, `statemachine`, the terms, and one backoff.
- Remains: seven types with 77 to 117 methods, the five race exclusions and the known-bug scripts.
- Built too late to be checked: checkpoints that the nodes of a log compute (ceabfcc, removed), and a prefetch for traversals (`du` 1.5 times as fast; not in the history).
- No strict soak has passed. Seed 4101 with cut links had no violation in 30 minutes at 01056e7, but 1,091 availability findings beside CI. A repeat also had calls over 2 s beside CI. [Its changed memory check](design/test-changes.md) needs a review.
- Not run on this code: both strict one-hour soaks, the scorecard, the snapshots' speed runs, all planted bugs, and the figures for the Go client, `nereid cp`, MooseFS on one machine and e316b22.
- `TestManyStreamsFitInTheMemoryOfOneMount` peaks near 200 MiB against a limit of 256. `.ci/run` took 18.5 minutes beside other load.
- The one-hour soak with cut links at 7d7741b failed: of 7.2 million calls, one `pread` gave an unexpected `EPERM` (compare T232), and there were 30 availability findings, all beside CI.
