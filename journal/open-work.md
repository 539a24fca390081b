# Open work

Each target, its last measurement and what remains. [Known issues](../docs/known-issues.md) describes each ID.

## Broken, in the order to fix

**`.ci/run` fails.** Neither failure has a known cause:

- `make replay SEED=2053` leaves 294,912 replicated bytes without recoding for 3 minutes. CI's time limit hides that seed on a busy machine, so run all 5,000.
- `TestRequestsQueuedOnASlowLinkFollowTheLeadership` fails 8 of 640 runs, at about 7.3 s against 7. In one, the link was detected at 4.75 s, and the leader stepped down at 6.06 s.

Further speed work waits for T227. The three rows after it are limits in the [failure model](../docs/failure-model.md), each by a judgement that its entry explains.

| Kind | ID | State |
|---|---|---|
| Wrong answer | [T227](bugs/t227-stale-directory-during-rename.md) | Plain calls, no fault, also in version 3. Its entry has a fix to try. No test. |
| Loss | N16 | An asynchronous read into a mapping loses its bytes at an expiry, without an error. The kernel reports no pin. |
| Loss | | [An LMDB transaction that outlives its lost lock](bugs/lost-lock-of-shared-memory.md) can overwrite later commits. Reasoned, not reproduced. A fence on all files of a process was rejected. |
| Wrong answer | K15, formerly T138 | A cut-off mount that needs [over 5 s to drop its pages](design/expiry-margin.md) has stale mappings. Some bound is unavoidable, but 5 s is a choice. |
| Copies | T225, T226 | `cp -r --update` leaves another user the owner of a directory. Into a local destination, it can replace a file that changed after its last check. Neither ID has an expected failure. |
| Failed calls | N36, T91, T223 | Regressions of the size cache and the read gate. N36 fell from 40 of 4,443 splices to 28 of 5,368, and [has no known fix](design/size-cache.md). Its rest has no test. |
| Failed calls | K34 | At 1.4 s of latency, writes gave `EIO` and a read hung for over 260 s. A request that its coordinator repeats for over 40 s can end as `EXPIRED`. |
| Stalls | T113, T222 | No error in the last runs. A slow link stalls calls for 4 to 8 s, and for the whole fault if another node is down. A half-open connection stalls them for 6 s. |
| Unmeasured | | T113's fix also takes the leadership from [a healthy node that alone fills its link](design/test-changes.md) |
| Failed calls | T44, T26, T142, K20, N19, T13, T102, T204 | Unchanged |

## Losses and wrong answers

| Target | Last result | Remains |
|---|---|---|
| Mount changes A to E, and explicit restores | Built. T221 and T118 are fixed. The rests of N16 and T138, and K14, K18 and T57, are in the failure model. | SQLite's WAL mode, HDF5, conda and Java were not tried by hand after T221's fix |
| Each fix has a test that fails in version 3 | Most were seen failing | Not seen for T25, T82, T165, T175, G5 and the start-up refusals. The restore table does not compile on version 3. |
| The defect scripts, without `load/` | 107 of 114 at 5a5d2af; none shows its bug | `k1_append_flags_unreadable`, `k3_failed_aio_truncates_appends` and `failed_append_then_plain_overwrite` end in the intended refusal. `restored_cluster_reuses_inodes` is ported. `renewal_ignores_replaced_nodes` stops at an expired admin certificate (K39's new rule) and needs a port. `dead_drive_not_replaced` and `stalled_drive` failed their set-up, which needs `mkfs.xfs`. |
| The promises under faults, by an independent tester | 1.34 million recorded calls on 3 and 7 nodes at e0d1734 and 7e2a932, with 22 power cuts of all nodes: no violation, two undecided histories, and a clean `fsck`. At dc4b0d9, 887,000 calls with 13 power cuts had none either, but a workload of concurrent renames found T227. | T227. Two calls by path gave `ESTALE` during such renames, which did not repeat. A busy mount logs "cannot tell the other mounts" at `SIGTERM` |
| pjdfstest | 8,798 of 8,798 at a00e87f | Repeat |
| The concurrent test with faults, 20 minutes | 12 minutes on five seeds, before the last fixes | The full run |
| The mount's tests on Linux 6.1 and 6.12 | Subsets only. Three timed out on 6.1 under emulation. | The full runs |
| The mount in 12,000 lines | About 15,500, in the design's packages | 3,500 lines |
| One tester each for the mount and restores | 6 and 9 finds, each with a fix or a row | Only their fixers have rechecked most fixes. Client configurations still pin no cluster ID. |
| Formats 1 to 3 open whole, also restored | Tested in CI | Regenerate the fixture of format 4 before its release: it predates the store states |

## Overload

| Target | Last result | Remains |
|---|---|---|
| 300 writes of 4 GB with faults and no error | [Met once](design/overload-at-scale.md) at c258fad | Repeat with `--keep-files` for `fsck`, and with faults throughout the commits |
| 480 streams: no call over 2 s | 4.4 s at c258fad, from 34.6 s | Measure the slowest worker |
| Both load scripts five times in a row | Streams: five of five, and once since the speed work. Large writes: no error in the last runs. | Five of each on one final build |
| Saturated links: 45 MiB/s, at most 1.6 bytes per byte | 128 writers: 60.5 at 1.50. Four writers: 39.9 and 47.7, on a busy machine. | Repeat on a quiet one |
| CPU quotas: no error | Met, with no expired session | 1.61 to 1.71 bytes per byte, mostly repeats in the first 4 s |
| The overload soak: no error, 80% of the peak | No failed call in two runs on a busy machine. Without and with faults: 126% and 100%, then 78% and 72% at 44b4664. | A run on a quiet machine: neither reached the load at which 2d6ce43 gave two `EIO`. Its cgroup v2 path has never run. |
| A node's failure stalls calls under 2 s | A coded write: at most 1.55 s in virtual time | Up to 5 s more under general overload, and the election that replaces a slow leader |
| Not built | | Credits for Raft snapshots and outbound links; queue time behind other clients' metadata; elections with round trips over 5 s |

## Speed

The scorecard ran six times on each of c351041 and 29a85d5, alternately, in two series on 32-core virtual machines with Linux 6.18. Their hosts were busy: the processors waited for 11 to 158 s per run, and the ranges of the metadata cases overlap. The figures are medians and ranges, and a ratio above 1 is better.

| Case | c351041 | 29a85d5 | Ratio | Target |
|---|---|---|---|---|
| 4 KiB write, ms | 1.64 (1.52 to 1.71) | 1.31 (1.12 to 1.47) | 1.25 | 2 |
| Appends/s | 13,620 (11,830 to 15,910) | 17,510 (13,880 to 19,910) | 1.29 | 1.6 |
| Small files/s | 1,564 (937 to 2,047) | 1,768 (1,091 to 2,218) | 1.13 | 1.6 |
| The same in one directory | 521 (496 to 638) | 527 (451 to 588) | 1.01 | 1.6 |
| `stat`/s | 18,680 (11,400 to 22,370) | 20,075 (10,960 to 25,520) | 1.07 | 1.8 |
| `ls -l`, s | 2.02 (1.65 to 2.05) | 1.10 (1.07 to 1.27) | 1.84 | 1.5 |
| 32 KiB reads, MB/s | 162 (146 to 190) | 367 (306 to 413) | 2.26 | 4 |
| 4 MiB reads, MB/s | 596 (554 to 669) | 1,732 (1,549 to 1,831) | 2.90 | 2.5 |
| Skewed reads/s | 25,800 (24,530 to 28,720) | 35,645 (27,930 to 45,080) | 1.38 | 3 |
| 16 writers of one file, MB/s | 262 (232 to 290) | 548 (393 to 681) | 2.09 | 3 |
| Handoff, 1 × 16 KiB, MB/s | 7.9 (7.6 to 8.7) | 9.6 (8.5 to 11.0) | 1.22 | 2.2 |
| 1 × 128 KiB | 41.5 (40.2 to 44.1) | 49.6 (43.1 to 56.9) | 1.20 | 1.8 |
| 1 × 4 MiB | 158 (146 to 164) | 250 (241 to 278) | 1.58 | 2.6 |
| 64 × 16 KiB | 113 (84.8 to 139) | 146 (82.6 to 151) | 1.29 | 2.5 |
| 16 × 1 MiB | 340 (278 to 355) | 542 (492 to 579) | 1.59 | 1.7 |
| 8 × 4 MiB | 514 (354 to 588) | 603 (459 to 703) | 1.17 | 1.3 |
| 8 × 4 MiB, CPU s/GB | 16.7 (15.6 to 17.8) | 15.9 (15.3 to 17.5) | 1.05 | 2 |

| Path | Bottleneck | Next |
|---|---|---|
| [Small streams](design/stream-cost.md) | 18 disk requests for one write, and 16,000 to 20,000 a second for 64 streams. One stream writes 13 bytes per byte, up from 9, because of the marker's copy. | Fewer requests per sync; the log's nodes produce the chunks |
| `sendfile` | 6 to 14 times as long as `cp`, against 4 | No safe design is known |
| [Large writes](design/provisional-holder.md) | Half of the CPU time is Raft, syncs and wakeups for each chunk on six nodes | Sending in slices, the request's copy, several chunks per entry, and reservations |
| [Commits and small files](design/commit-path.md) | Three commits per file, and no dominant step | Fewer commits |
| [Small reads](design/read-path.md) | The handler takes 67 µs on Linux 6.18 and 20 on 7.3. A failed io_uring probe probably keeps the inspection on. | Confirm that, and avoid the inspection there |
| [The read cache](design/read-cache.md) | A second read or mapping of a 2 GiB file fetches nothing. The first took 4.7 to 8.7 s instead of 2.9 while the cache grew, on a busy machine. Sparse faults fetch seven times as much as before. | Real memory pressure and 300 mounts are untested |
| [Lookups](design/kernel-entries.md) | `import numpy`, `git status` and `du` take 2.5 to 8 times as long as on MooseFS | Check that entries are cached on Linux 6.18 |
| Not built | | `--cache-directory`, `chattr +i`, a reader beside a writer, readahead for long round trips, `bench handoff --duration`, and every run on separate machines |

## Snapshots

| Target | Last result | Remains |
|---|---|---|
| The commands, `.snapshots`, `cp -r`, `rm -r` and the manual's procedures | Built, and tested in CI | ACLs, T225 and T226 |
| The history check and the simulation | 183 snapshots under skewed clocks, and 200 seeds in CI: no violation | The soak does not detect a missing pause, and one seed had 183 slow calls on a busy machine. Invariant 2 has no planted bug. |
| Space returns, also on full disks | Met on three nodes | A tester once saw 31 inodes 75 s after removing everything |
| Creation under 3 s with 10,000 ranges under load | 0.12 s in virtual time | Real time, and the cost of 11 snapshots |
| `cp -r` 50 times `rsync`; `rm -r` 20 times | 98 and 116 times, in one run each on a busy machine | Three alternating runs |
| An independent tester | Nine finds, none in a snapshot's content. All pass at 29a85d5. | |

## Not started

- **2,000 mounts:** 100,000 calls/s through mounts (last: 86,000 with 300 mounts, version 1), placement by load, lease upkeep, batching, repair and reclamation rates, merges.
- **Projects:** quotas, ACLs, commands for ordinary users (G16), deployment. G13, G15 and G17 are fixed; G14's change to the unit is untested.

## Structure and documents

- Done: `logclient`, `chunkclient`, `capacity`, `identity`, `quorum`, `liveness`, status collection in `monitor`, the known issues, the failure model and this journal's index.
- Remains: splitting `Replica`, `cluster/recovery`, `statemachine`, the ambiguous terms, six backoffs and the other duplicates, the race exclusions, the known-bug scripts, a README under 900 words, and the pages for pipeline authors.
- Not run on this code: both strict one-hour soaks, all planted bugs, and the figures of the README and `docs/performance.md`.
- `TestManyStreamsFitInTheMemoryOfOneMount` peaks near 200 MiB against a limit of 256. `.ci/run` took 17 minutes beside other load.
