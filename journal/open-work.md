# Open work

Each target, its last measurement and what remains. [Known issues](../docs/known-issues.md) describes each ID.

## Broken, in the order to fix

Speed work waits for the losses and wrong answers.

| Kind | ID | State |
|---|---|---|
| Loss | T221 | A regression of the mapping inode. [Options](bugs/t221-cached-page-hides-mapping.md) are in its entry; the complete one gives `SIGBUS` to read-only users. |
| Loss | N16 | Remains at an expiry, which is a kernel limit, and at the limit of page copies, where no fix was tried |
| Wrong answer | T138, T57, K14 | Narrowed. T138 has fixes left to try. The others, and K18, should move to the failure model once their proofs are checked. |
| Failed calls | N36 | A regression: a splice beside appends and remote truncations gives `EINTR`. [Its test is weaker](design/test-changes.md#after-the-ninth-review). By reading, an append waits for the locked page while its unproved raise forbids the lowering (`sizecache/lowering.go`). |
| Failed calls | [T222](bugs/t222-stall-after-resets.md) | A regression: 21 s stalls and `EIO` after TCP resets. No test. |
| Failed calls | T113 | Partly a regression. With one link of 8 Mbit/s, `open` took 21 s on nine nodes, against 7.5 s in version 3. On seven, a variant of 07e5ad6 gave `EIO` because the slow node kept a leadership; `LinkMonitor` is suspected. One slow and one killed node give `EIO` on three nodes, as in version 3, and on seven. `outlierFactor = 2` shortened the stalls in one run. |
| Failed calls | T91 | The read gate gives `EPERM` to the holder of a write lease |
| Failed calls | K34, T44, T118, T26, T142, K20, N19, T13, T102, T204 | Unchanged or narrowed |

## Losses and wrong answers

| Target | Last result | Remains |
|---|---|---|
| Mount changes A to E, and explicit restores | Built | The table above |
| Each fix has a test that fails in version 3 | Most were seen failing | Not seen for T25, T82, T165, T175, G5 and the start-up refusals. The restore table does not compile on version 3. |
| The defect scripts, without `load/` | 107 of 114 at 5a5d2af; none shows its bug | `k1_append_flags_unreadable`, `k3_failed_aio_truncates_appends` and `failed_append_then_plain_overwrite` end in the intended refusal. `restored_cluster_reuses_inodes` is ported. `renewal_ignores_replaced_nodes` stops at an expired admin certificate (K39's new rule) and needs a port. `dead_drive_not_replaced` and `stalled_drive` failed their set-up, which needs `mkfs.xfs`. |
| The promises under faults, by an independent tester | 304,000 recorded calls on 3, 7 and 9 nodes at 541a92d: no violation, one undecided history, and a clean `fsck` | T222 and T113, which it found earlier |
| pjdfstest | 8,798 of 8,798 at a00e87f | Repeat |
| The concurrent test with faults, 20 minutes | 12 minutes on five seeds, before the last fixes | The full run |
| The mount's tests on Linux 6.1 and 6.12 | Subsets only. Three timed out on 6.1 under emulation. | The full runs |
| The mount in 12,000 lines | About 15,500, in the design's packages | 3,500 lines |
| One tester each for the mount and restores | 6 and 9 finds, each with a fix or a row | Only their fixers have rechecked most fixes. Client configurations still pin no cluster ID. |
| Formats 1 to 3 open whole, also restored | Tested in CI | Regenerate the fixture of format 4 before its release: it predates the store states |

## Overload

| Target | Last result | Remains |
|---|---|---|
| 300 writes of 4 GB with faults and no error | [Met once](design/overload-at-scale.md) at c258fad | `fsck` while the files exist, faults throughout the commits, and its leads |
| 480 streams: no call over 2 s | 4.4 s, from 34.6 s | Measure the slowest worker |
| Both load scripts five times in a row | Streams: five of five. Large writes: no error in any run, on several builds. | Five of each on one final build |
| Saturated links: 45 MiB/s, at most 1.6 bytes per byte | 128 writers: 56.7 at 1.50. Four writers: 39.9 and 47.7, on a busy machine. | Repeat on a quiet one |
| CPU quotas: no error | Met | 2.0 to 2.3 bytes per byte, and two expired sessions in one of three runs (invariants 2 and 5) |
| The overload soak | No failed call, at 102% and 107% of a peak that its search underestimated. It failed for lack of a revocation. | It has not run since both were corrected (3ad3ed0). Its cgroup v2 path has never run. |
| A node's failure stalls calls under 2 s | Up to 3 s for a peer that counts as slow, and under 10 s for a saturated member | |
| An unloaded cluster is no slower | The table below | 64 writers of 16 KiB are at 0.87 |
| Not built | | Credits for snapshots and outbound links; queue time behind other clients' metadata; elections with round trips over 5 s |

## Speed

No speed work has started. The scorecard ran three times on each of c351041 and 97d44e7, alternately, on an idle 32-core machine. A ratio above 1 is better.

| Case | c351041 | 97d44e7 | Ratio of medians | Target |
|---|---|---|---|---|
| 4 KiB write, ms | 1.432; 1.503; 1.408 | 1.291; 1.349; 1.448 | 1.06 | 2 |
| Appends/s | 17,050; 15,730; 14,850 | 18,690; 17,310; 17,250 | 1.10 | 1.6 |
| Small files/s | 2,068; 2,067; 2,024 | 2,040; 2,047; 2,021 | 0.99 | 1.6 |
| The same in one directory | 543; 582; 604 | 598; 586; 559 | 1.01 | 1.6 |
| `stat`/s | 21,590; 20,120; 20,480 | 24,860; 24,250; 23,350 | 1.18 | 1.8 |
| `ls -l`, s | 1.72; 2.24; 1.74 | 1.51; 0.99; 1.17 | 1.49 | 1.5 |
| 32 KiB reads, MB/s | 168; 155; 178 | 252; 284; 294 | 1.69 | 4 |
| 4 MiB reads, MB/s | 664; 655; 600 | 1,370; 1,399; 1,361 | 2.09 | 2.5 |
| Skewed reads/s | 27,110; 27,540; 27,400 | 29,320; 30,350; 30,870 | 1.11 | 3 |
| 16 writers of one file, MB/s | 277; 254; 268 | 610; 575; 551 | 2.15 | 3 |
| Handoff, 1 × 16 KiB, MB/s | 9.0; 8.6; 8.7 | 9.1; 8.8; 9.3 | 1.05 | 2.2 |
| 1 × 128 KiB | 46.1; 44.9; 46.0 | 49.9; 51.9; 50.1 | 1.09 | 1.8 |
| 1 × 4 MiB | 182; 163; 173 | 234; 242; 250 | 1.40 | 2.6 |
| 64 × 16 KiB | 140.6; 139.7; 131.4 | 121; 117.4; 140.7 | 0.87 | 2.5 |
| 16 × 1 MiB | 337; 207; 362 | 316; 383; 241 | 0.94 | 1.7 |
| 8 × 4 MiB | 520; 321; 366 | 364; 338; 688 | 0.99 | 1.3 |
| 8 × 4 MiB, CPU s/GB | 16.9; 15.9; 16.6 | 14.0; 15.0; 12.5 | 1.19 | 2 |

The targets on separate machines, for `sendfile`, and for the workers' cache have no new measurement.

## Not started

- **2,000 mounts:** 100,000 calls/s through mounts (last: 86,000 with 300 mounts, version 1), placement by load, lease upkeep, batching, repair and reclamation rates, merges.
- **Snapshots, `cp -r` and `rm -r`.**
- **Projects:** quotas, ACLs, commands for ordinary users (G16), deployment. G13, G15 and G17 are fixed; G14's change to the unit is untested.

## Structure and documents

- Done: `logclient`, `chunkclient`, `capacity`, `identity`, `quorum`, `liveness`, status collection in `monitor`, the known issues, the failure model and this journal's index.
- Remains: splitting `Replica`, `cluster/recovery`, `statemachine`, the ambiguous terms, six backoffs and the other duplicates, the race exclusions, the known-bug scripts, a README under 900 words, and the pages for pipeline authors.
- Not run on this code: both strict one-hour soaks, all planted bugs, and the figures of the README and `docs/performance.md`.
- `TestManyStreamsFitInTheMemoryOfOneMount` peaks at 233 to 252 MiB against a limit of 256.
