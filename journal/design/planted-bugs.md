# Planted bugs show what the simulation can find

Each bug is a patch in `internal/verify/simulation/testdata/bugs`, applied alone through the build overlay (`make planted-bugs`).
Seeds ran from 1, and the table gives the lowest that failed. It is one sample: any change to the code changes every
schedule, and `lock-not-fenced` was found at seed 14 in one build and at 378 in the next.

| Bug | First seed | Check that caught it |
|---|---|---|
| `abandoned-intent-kept` | 5 | reclamation: a payload remains |
| `abort-not-stored` | 5 | linearizability of the namespace |
| `acknowledge-before-sync` | 43 | linearizability of a file |
| `bounds-not-checked` | 27 | linearizability of the namespace |
| `checksum-ignored` | 16 | atomic writes |
| `directory-not-synced` | 17 | liveness: a write keeps failing |
| `duplicate-prepare-applied` | 58 | open files and locks |
| `early-chunk-record-deletion` | 133 | liveness: the bytes of a file stay unreadable |
| `early-commit-record-deletion` | 11 | fsck: incomplete inode |
| `expired-leader-lease` | 2 | error codes: ENOENT for an existing file |
| `expired-read-lease` | 4 | linearizability of a file |
| `filter-not-recalled` | 1 | linearizability of the namespace |
| `floor-ignored` | 107 | liveness: the bytes of a file stay unreadable |
| `fold-overwrites-newer-write` | 352 | linearizability of a file |
| `listing-without-snapshot` | 9 | linearizability of the namespace |
| `live-chunk-reclaimed` | 4 | fsck: unreadable bytes |
| `lock-not-fenced` | 378 | lock exclusion |
| `payload-not-synced` | 16 | liveness: the bytes of a file stay unreadable |
| `pin-ignored` | 2 | open files and locks |
| `prepare-without-recall` | 1 | linearizability of the namespace |
| `read-ignores-locks` | 1 | linearizability of the namespace |
| `restored-disk-undetected` | 9 | repair: a replica never catches up |
| `retry-applied-twice` | 1 | linearizability of the namespace |
| `skipped-recall` | 5 | lock exclusion |
| `unconfirmed-error` | 3 | linearizability of the namespace |
| `unknown-outcome-not-settled` | 5 | linearizability of a file |
| `vote-after-restart` | 361 | lock exclusion |

## What escaped at first

The first version drew its faults blindly and passed 1,650 seeds. Eight planted bugs then passed 250 or 400 seeds each.

| Escaped | Why | Change |
|---|---|---|
| `early-commit-record-deletion`, `early-chunk-record-deletion`, `duplicate-prepare-applied` | Faults on all messages were either too mild or stopped Raft, so no transaction was interrupted between its steps | Severe faults on some methods and some links only |
| `expired-leader-lease` | A healthy leader steps down before a successor commits, so its lease check never decides | Isolate a leader with one client, and stall its goroutines |
| `skipped-recall` | The recall still arrived before the next random read | A second client reads directly before and after a change. `prepare-without-recall` went from seed 285 to 3 |
| `listing-without-snapshot` | Pages were a round trip apart | Pause between pages |
| `lock-not-fenced` | The holder was seldom the client that stayed silent for 12 s | Aim client faults at the holder, and run some seeds for longer |
| `vote-after-restart` | It needs three faults in order within a second | One fault that does the three |

The changes came in two batches, so their effects were not measured one by one.

## The mechanisms added after 2d8ef58

Each was removed in turn. A dash means that 1,200 seeds passed. Such a patch is not kept, and a package test covers it instead.

| Removed | First seed | Otherwise |
|---|---|---|
| Validation of a move's ancestors | 1,196, and 3 with the new workload of directory moves | |
| A client's own write in its filter | 58 | The soak finds it in 5 s, and a missing recall of a filter at once. |
| Deduplication and offsets of shared appends | 3 and 1, with one running append per file instead of three | A soak of 60 s does not find the first. |
| The limit on what a write deletes after ENOSPC | 269, with the new fault of full disks | |
| The flush before a segment is reused | 1 | The soak now reports a corrupt engine too. |
| The release of a pin that outlived its session | 1,184 (not kept) | `TestPinThatOutlivesItsSessionDoesNotPreventReclamation` |
| The second read that confirms an error | - | `TestErrorIsTrueAtOneInstant` |
| No renewal of an expired filter | - | `TestRenewalDoesNotReviveExpiredFilter` |
| No lease on a locked key after a commit | - | No test failed. New: `TestRetriedCommitReturnsNoLeaseOnLockedKey` |
| No lease during a second write of the key | - | No test failed. New: `TestOverlappingWritesOfOneKeyCacheNoResult` |
| Unfinished writes in a new filter | - | No test failed. New: `TestFilterIncludesWriteThatItsScanOvertook` |
| The sync of a segment during recovery | not run | No test of the package failed. New: `TestRecoveredRecordSurvivesALaterPowerLoss` |
| The time of a suspension | not run | No test of the package failed. New: `TestMonotonicReadingsIncludeASuspension` |
| The check of the session after a pin | not run | No test of pins or locks failed. New: `TestPinThatArrivesAfterItsSessionEndedGuardsNoLock` |
