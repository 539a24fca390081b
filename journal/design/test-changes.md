# Tests that changed after they failed

A fault test that fails must be fixed in the system. If the test itself is wrong, its replacement must be
as strict, and someone who did not write it must check that. This entry records that check. It covers every
commit up to 10aea3a that removed or changed a line of a test. Changes made before a test's first commit
leave no trace, except where the journal reports them.

## Justified, but looser than necessary

| Change | What it let through | Now |
|---|---|---|
| 476831f: the outside check accepts ENOTEMPTY from `rename` | That error without any rename on another mount. EINVAL, ENOTDIR and EISDIR had always been accepted from every rename. | Each errno needs its documented cause in the history (`soak/history/kernel_error.go`): an earlier change that bypassed the kernel's cache for EINVAL and ENOTEMPTY, and an overlapping change of one of the two names for ENOTDIR and EISDIR. |
| 476831f: a descriptor on a killed mount stays dead | ENOTCONN after any loss of a majority, or a pause or isolation of the mount, which could hide a crash of the mount | It is a finding unless a fault killed that mount. |
| ab22583: `TestCallsFailWithoutMajority` lets reads succeed under a lease | Successful reads for 30 s, with any bytes. A lease lasts 0.9 s. | A read that starts more than 0.9 s after the crash must fail, and an earlier one must return the committed bytes. |
| b60d75a: the limit on copysets of the planner went from twice the initial count to 10 for each node | 10,050 copysets instead of 7,642. Only the benchmark's size exceeds the old limit. | The test has the old limit again, and measures 5,675. The benchmark allows three times. |

The outage tests of `internal/fs` were never changed for leases in a commit, but they checked only writes and
`close`. `TestReadsFailOneLeaseAfterTheMajorityIsLost` adds read, stat, lookup and open, with a leader that survives.

With a client that keeps its leases twice as long, that test and `TestCallsFailWithoutMajority` both fail. The stricter
outside check gave no finding in a 45 s run, nor in 2,645 tree rounds during which nodes and mounts failed.

The rule for EINVAL and ENOTEMPTY stays weak in a busy round, where some earlier remote rename nearly always exists.
The kernel's cached ancestry can combine states of different times, so the history cannot reproduce it.

## Not as strict, and the cause is not fixed

The full-disk acceptance test (cafeeff) first repeated a 16 MiB write every 20 ms until it succeeded, and
that kept a 64 MiB disk full for 3 minutes. It now waits for free space and then writes once. That is stricter about
the first write, but it no longer shows the defect: a write that fails with ENOSPC keeps its staged bytes.
Its intents stay until the request has been silent for 15 s, and its unreferenced payloads for a minute. Only progress
is affected, and `docs/semantics.md` states it. Aborting the request at once would not suffice, because each retry
takes whatever space has returned. A fix has to refuse a write that cannot fit before it stages anything.

## Justified and as strict

| Change | Reason |
|---|---|
| 476831f: ESTALE from `rmdir` and `rename` | The error came with the fix of a wrong answer (5e14a88). It needs two overlapping renames of the victim's name on other mounts, and must have no effect. |
| 2f92ec8: a sleep of 10 µs in the readers of `TestConstantlyReplacedFileOpensAsOneWholeVersion` | A loop that never blocks stops virtual time. Every read is still compared. |
| 2f92ec8, 95d07b4: request counts | `open` went from 1 request to 0, and idle waiters from fewer than 300 to 0. Heartbeats are stopped instead of avoided. Route lookups are no longer counted. |
| aca108e, 2479b3d: the generator of the model test of `internal/fs` | The failure was the test's own floor of 20% successful calls. The floor, the seeds and the comparisons are unchanged. Eight names collide less often than four, and the superuser makes 43% of the calls instead of 33%. |
| The system call model test accepts another errno in place of EACCES or EPERM | Only if the local call gives that same errno once the permission check is lifted. A success never matches an error. Of the cases that it avoids, two depend on the kernel's version or settings, and `docs/semantics.md` lists the others. |
| e372474, 7a8e187: `TestLeaderWithStalledDiskIsReplaced` | The first commit widened its limit. The second fixed the system, and lowered the limit from over 11 s to 1 s. A new test keeps the old path, on which a stalled node stops its heartbeats. |
| e372474: snapshot pages; e96130b: the restored disk; 1ab4a79: stalled frames | An exact count replaces a tolerance, the test loses a witness, and a limit falls from 11 s to 4 s. |
| 50da5bf: a simulated client usually reads after an unknown outcome | The search for a linearization is exponential in overlapping unknown outcomes. A client still makes another change in 30% of the cases while at most two are open. |
| 159219d, f74d574, 3647995 | A changed wait with the same assertions; a repair delay of an hour in place of an implied limit; a smaller tree for the tools, which is not a fault test |

# Second review: the commits after 2d8ef58

It covers every changed or removed line of a test, of `internal/verify/soak` and of `internal/verify/simulation`, up to 1e1b3a5.

## Looser, and tightened again

| Change | What it let through | Now |
|---|---|---|
| 5668f50: `certificate_test.go` was rewritten for credentials | TLS 1.2, a certificate with an unknown role, and an administrator's certificate on a server | All three are refused again, and the version is asserted. |
| ab6568a: the admission test replaced the backlog test | A workload too light to stall the engine at all | `TestWriterWithoutAdmissionStallsTheEngine` is its control. |
| d225188: the idle heartbeat count follows `HeartbeatInterval` | Any later increase. The doubling itself is the price of the shorter failover. | A literal, 600 a minute for each direction of a pair |
| e43b4d0: `countRequests` ignores polls for recalls | Any number of polls, in all nine of its uses | It ignores one poll per node in 2 s, which is the idle rate. |

## Justified and as strict

| Change | Reason |
|---|---|
| Failover limit | 900 ms instead of 1,300. It failed 8 of 500 runs in one case, and the system was at fault (see below). |
| The soak's allowance of space | 8 MiB for each node above a new node's size, which is 18 MiB, instead of 64 MiB |
| 664b1bc: the full-disk test | It repeats the failing write again, which closes the section above whose cause was not fixed. |
| `TestCallsInOneDirectoryTakeOneRequest`, `TestCrossingDirectoryMovesMakeNoCycle` | 0 requests instead of 1; twice the rounds, half of them below a common ancestor |
| `corruptFiles` of `internal/cluster/node` skips zeros | The padding of a frame has no content and no checksum. The test now always damages data. |
| `TestFailedSyncStopsNode` writes first | A sync with nothing to write no longer reaches the disk. The assertions are unchanged. |
| The leak check allows table `E` | It has 17 fixed keys: the checkpoint and the lanes. |
| 8d5d5ae: `TestRecoveryChoosesMostCurrentReplicaAndSparesOtherRanges` | Its set-up did not always leave one replica behind. It now asserts that it does. |
| `deploy_test.go` | Every check has a counterpart, except a repeated `init`, which is now refused by design, and is tested as that. |
| f45fc79: `TestWriteIsStagedAgainAfterItsRequestIsAborted` counts attempts at the last piece | Pieces are now read in parallel. Each attempt reads that piece once, and the assertions are unchanged. |
| `CheckLog` in linear time | The same rules, given that the calls of one client do not overlap |
| 2c921a3: the shared log derives the clock offset | The fixed tolerance gave false violations. The new bound follows from the reads, so it assumes nothing. It cannot see a staleness that every read across two machines has equally; the rounds on one machine can. |

## Tests that failed during the review

| Test | Cause | Fix |
|---|---|---|
| `TestFailoverTakesOneElection`, 1.495 s | A node that could send but not receive stopped declining support when its own epoch ended. One more heartbeat then bound its followers for 0.7 s. | The system. 0 of 800 runs fail. |
| Simulation, 1 of about 22,000 seeds | The leader's copy of an uncommitted payload was corrupt, and no other existed. No follower could append, and the leader won every election, so the range stayed unavailable. | The system: `replication/audit.go` |
| `TestMixedLoadChecksEveryWorkloadAcrossParticipants` | Writing the reference files outlasted the load of 8 s, so nothing read them. | The benchmark reads at least once. |
| `TestNodesEnforceRolesOnRawRequests` | One connection was silent for 600 ms at a load of 60 on 32 cores, and later requests were not sent. What delayed it was not established. | The test resends a request that was not sent. Each must still be denied. |
| Simulation, 1 of 400 seeds with a temporary check after each decommission | The assessing node was isolated and had old routes, so `decommission` reported success for a node that had replicas. | The system: the command also asks the node itself. If that is down too, old routes can still decide. |
| Simulation, 1 of about 38,000 seeds: replicas diverged | A candidate won with the votes of both others before its own term was durable, appended entries and lost power. It then won the same term again, and wrote other entries at the same index and term. A follower kept the first ones. | The system: vote requests wait for the candidate's sync (`TestCandidateDoesNotLeadBeforeItsTermIsDurable`). |
| `TestInterruptedSnapshotPullsNoPayloadTwice`, 1 of 72 runs: 44 pulls instead of 40 | A collection between the end of a pin and the staging timeout | [The system](snapshots-and-truncation.md#a-payload-that-was-pulled-twice) |

# Third review: the commits after d97b26b

It covers every changed or removed line of a `_test.go` file up to f93338e, and the changes that authors reported in the simulation, the test cluster and new tests.

## Looser, and tightened again

| Change | What it let through | Now |
|---|---|---|
| `corruption_test.go` of `internal/cluster/node` was rewritten with its only value in a table | A repair of the logs that loses an acknowledged write | Every case also checks a write that is only in the logs. |
| The snapshot tests of `replication` check mirrored rows instead of payloads | A snapshot that leaks a payload which was deleted during the outage, or pulls more than the missing one | `TestSnapshotFreesDeletedPayloadAndPullsOnlyMissingOne` |
| `FuzzDecodePage` lost its check of payload references (not reported) | A snapshot that installs an invalid reference | `TestSnapshotRowWithInvalidReferenceIsRefused` |
| `TestBulkCallsLeaveNodeWhosePayloadDiskIsStalled` expects the write to succeed | A success without readable bytes | It reads that payload too. |
| `TestCacheSurvivesChangesOfTheLeader` used only an idle file | A failover that drops the pages of every recently changed file | Both ages |
| `TestDeadSubscriberDelaysOneWrite` allowed 4 s for an idle file | Twice the stall that one failure may cause | 2 s, after [a fix of the system](page-cache.md) |

The search for crashes in the logs also missed a panic that go-fuse recovers and turns into `EIO`. It now reports one.

## Justified and as strict

| Change | Reason |
|---|---|
| The tests of the payload gate, announcements and the log's payload bytes were removed | Those mechanisms are gone. `internal/kv/payloadserver` and `missing_test.go` test the quorum, lost copies, corruption, freeing, the reserve and the scrub. An interrupted snapshot no longer pulls anything. |
| `TestBatchThatBypassesTheLogStopsTheEngine` was removed | Such a commit no longer compiles. |
| Damage of 512 or 1,000 bytes instead of 1 to 16 | Parity repairs the smaller damage, which other tests now require. The assertions are unchanged. |
| `TestDecommissionDoesNotTrustTheRoutesOfAnIsolatedNode` | An exact refusal replaces a timeout, and a new test covers a node that is down. |
| The simulation accepts "engine is corrupt"; `CrashNode` accepts `net.ErrClosed` | The first only from a node that a fault has damaged, and never with a replaced store. The second only after the endpoint has crashed. |
| `TestFileIsPinnedAlthoughAPinRoundPrecededItsCreation` | The delay now always meets the test's own precondition. |
| `TestNodesEnforceRolesOnRawRequests` omits `FetchPayload` | Every role may already read every file. |
| `TestSharedAppendsWaitForCachesOfAnyAge`: 200 ms of virtual time | A registered subscription takes over 1 s to expire, and the count of expiries must still be 0. |
| `TestCopyOfChangingFileHasNoUnwrittenBytes`: five appends for each copy | Its author reports 29 failures in 36 runs without the fix. The review did not repeat that. |
| Skips and `O_DIRECT` before Linux 6.6 | They depend on `uname`, not on the product's own probe, so a wrong probe cannot hide a failure. |
| `TestLogHoldsEachValueOnceAndShrinksAfterRelease` waits 10 s longer | The size limit is unchanged, and another test checks the lifetime of spare segments. |
| Sizes in the monitor, alert and reclamation tests | Changed units, with equal or lower limits |
| Not reported: `TestDamagedManifestNeverLosesKeysSilently`, `TestPackagedMountHelper`, the wire version, and the keystream tests | The first two are stricter. The others follow a new number and a move. |

Two counts have no successor: that concurrent readers of one corrupt payload cause one repair, and the time within which a pull passes a failed peer. Both concerned removed code, and neither guards a promise.

## Reported later, up to a7b8260

| Change | Verdict |
|---|---|
| `TestBacklogOfBytesDelaysNoCommit` drops only the lagging node's fetches; `TestWriteIsVisibleAtOnce` checks `st_blksize` earlier | As strict. The backlog and both values are still asserted. |
| The leak check allows the one-byte key of table `D`; a caller may quote a damaged node's error | As strict. Each exception is exact. |
| `TestManyStreamsFitInTheMemoryOfOneMount` waits for its grants | The memory limit is unchanged, over a longer run. |
| The stream workload has at most four side calls, and no sequential write beside appends | A narrower workload with the same checks, changed for undecided histories and not for a violation. |

## From a7b8260 to 8946c1d

Four changes were reported, and all are as strict. The diff showed two more that were weaker.

| Change | Verdict |
|---|---|
| Not reported: the simulation stopped checking payload quorums after any corruption | **Weaker.** It again checks the members that no move has added, except the damaged one. 389 seeds with that fault always enabled pass. |
| Not reported: `TestEveryLookupOfGrowingFileFindsItsSize` checked the size instead of the bytes | **Weaker.** It now checks both. |
| `TestDefaultLayoutIsBalancedAndSpreadsALargeWrite` counts the coded replicas | As strict. The tolerance is unchanged. |
| `setSealed` waits for the writing client's route | As strict. Only the setup changed. |
| A caller may quote any error of a damaged node | As strict for its purpose. An undamaged node's own report of corruption, and any replaced store, still fail. |
| The tests of a busy stream send two records at once | As strict. The bytes and limits are unchanged, and the stream's 6.3 s still exceed the 5 s timeout of an idle log. |
| Not reported: placement's test does not count a coded move against the leader; the quorum check skips a node whose engine has failed | Justified. The leader is not the source of fragments, and that node serves nothing. |
| Not reported: the soak has 6 to 8 nodes instead of 5 to 7 | The same checks, with coding. It no longer starts on a cluster that is too small to code. |

## From 8946c1d to cfa091f

This review read the reported changes and ran no test. Two are weaker. Neither removes a check of a call's result.

| Change | Verdict |
|---|---|
| A seed times out after one minute without 5 s of virtual time, or four minutes in all, instead of one minute in all | **Weaker as a limit on real time**, and as strict for its purpose. A loop that stops virtual time and a seed that never ends still fail, and no limit in virtual time changed. A retry loop that advances virtual time and ends within four minutes now passes. The goroutine that reports progress can change a seed's schedule, so a pass of a seed that timed out before proves nothing about that run. |
| `TestLeaderWithReadErrorsFailsNoClient` rewrites and flushes the value before `EIO` | As strict. The 2 s limit, the node's failure and its replacement are still asserted. The setup no longer leaves a write only in that node's log. |
| The simulation has the fault `split-and-move` | As strict. No fault or check was removed. The faults of a given seed change, so earlier results for planted bugs do not carry over. |
| `TestWriteFormatFixture` requires each kind of file on some node instead of on each | **Weaker than necessary.** Only three of six nodes have tables, but the check was also relaxed for logs and segments. The committed fixture has both on all six, so only a future fixture is affected. |
| `TestRepairRestoresEveryKindOfBlock` runs in virtual time | As strict. The offsets and the assertion are unchanged. |
| The chunk workload writes at 4 offsets instead of 12 | A narrower new workload with the same checks, changed for undecided histories and not for a violation. |

The previous section covers the check of payload quorums and the size of the soak. After a corruption, that check still omits the members that a move has added.

# Fourth review: from e840ad4 to e7d3963

A model that wrote none of the changes read every changed or removed line of the tests, fixtures, simulation and scripts that existed at e840ad4, and the edits of new tests in df9652a, 2058fab, fa537a8 and e7d3963. It broke the product or counted events where a row says so. The other verdicts rest on reading alone, and no planted bug of the simulation was run again.

## Weaker as of e7d3963

| Change | What it lets through | What restores it |
|---|---|---|
| `FuzzExtremeRequests` needs one accepted request instead of more than 20 | A generator whose requests are nearly all invalid | The old floor. The eight seeds give 31 to 152. |
| `TestCallsSucceedDespiteLinkFault` requires no delegation | Streams that are never delegated during the fault | A floor of 80 delegated records. 30 runs gave 173 to 187. |
| `TestNodeTableSeparatesAppenders` follows the name's new binding | A node with an open appender that is given to another. It passed with `appenderCount` ignored. | An open appender on the bound node, with which that break fails |
| `TestTailingReaderKeepsTheExactSize` compares `SEEK_END` with the cached size | A wrong size that both report. Other tests check `SEEK_END`. | A comparison with the written size |
| `TestReadIntoMappingSurvivesTheDropOfItsPages` drops no page during its 2 MiB read | A loss that needs a drop during a read of several requests | A bounded number of drops (not tried) |
| `make race` omits five tests | A race in their first minute, which used to fail the step. The step is otherwise stricter, since any failed test now fails it. | A run of one minute whose exit status is ignored (not tried) |
| The simulation sets every replaced node to serving when it ends a fault | A mode that is wrongly inherited during a drain or a restart. Only a decommission needs this. | The same call, only after a decommission (not tried) |

The first four and the last two were then restored as the table says, and the scan of the staged rows was added.

## Justified

| Change | Verdict |
|---|---|
| `TestRestartDiscardsStagedSnapshot` drops log messages instead of partitioning | As strict. A restart that installs the staged rows fails 10 of 10 runs. One that keeps them passes, because neither version looks for them; with a scan of the staged rows it fails 10 of 10. |
| `TestSnapshotNeedsTheSpaceForItsInstallation` leaves less space | It follows the product's new bound, and fails with admission page by page. |
| Two tests of `--defer-durability` were replaced, and that of a tailing reader's ended subscription | Those mechanisms are gone. Order after a revocation and the write of an isolated client are still checked. |
| `TestNodesEnforceRolesOnRawRequests` | Stricter. Each operation is now tried in its own group, so the new rule against other groups hides nothing. A future timestamp is accepted, and must not move the next commit. |
| The backfill's share of the reserve, the voters of the system range, `fallocate` in a transaction, and the wire version | As strict. Exact expectations follow changes of the product. |
| `TestEvictionOfPageCopiesLosesNoStore` uses another process; the scrub of a corruption test stops with its node; `SIGUSR1` replaces `SIGHUP`; io_uring calls block `SIGURG`; two hooks lose a data race | As strict. Only the setup changed. |
| The tests of `client` have 8 ranges instead of 60; the expected failure of an asynchronous read into a mapping uses 150 kB instead of 1 MiB | Smaller workloads with the same assertions. Neither injects a fault. |
| `TestNodeRecoversFromFillingItsEngineDevice` reads the status while another program fills the device | The same message is required, but no longer after the node's own writes have filled it. |
| Half of the simulation's runs use relays | The same checks. Only the other half shows a blocked link to the protocols above. |

At 053a9eb, pjdfstest (85a8aea) passed 8,798 of 8,798 on one mount of a local cluster.

## From 7cb3ec1 to e1f8871

A model that wrote none of the changes read them. None is weaker.

| Change | Verdict |
|---|---|
| The simulation lets `mtime` fall by over 2 s once two clocks have been stepped at the same time | **Not justified, and reverted in 5f24ad4.** It never applied, because one injector runs `stepClock` and undoes each step before the next. The seed that led to it had found [a bug of the product](../bugs/n2-wrong-clock-stays.md). The check is again that of e840ad4. |
| `resumeSuccessor` sets a replaced node to serving only after a decommission | Stricter than at 7cb3ec1. After a drain or a restart, `resumeNode` is again that of e840ad4. |
| `FuzzExtremeRequests`, `TestCallsSucceedDespiteLinkFault`, `TestNodeTableSeparatesAppenders`, `TestTailingReaderKeepsTheExactSize` and `TestRestartDiscardsStagedSnapshot` | Stricter. Each has the check that this review asked for. |
| `make race` runs the five omitted tests for a minute | Stricter. A race fails the step, because the detector's reports go to files that are read whatever the exit status. |
| `TestReadIntoMappingSurvivesTheDropOfItsPages` drops pages up to three times during its 2 MiB read | Stricter than at 7cb3ec1. It does not assert that a drop happened. |
| `TestScriptsShowOpenBugs` | New, and replaces no test. |

# Fifth review: 4c842ea and 39c4f11

A model that wrote none of these changes checked them. The earlier weakenings are restored in [K43](../bugs/k43-weakened-checks.md).

| Change | Verdict |
|---|---|
| The marker of K17 became intermittent | **Weaker, and restored.** The test could then stop showing the bug unnoticed. It missed the bug in 2 of 200 runs, and its set-up healed every link just before it cut two again. With one partition throughout, 1,000 of 1,000 runs show the bug, and the marker is strict again. |
| `TestDamagedManifestNeverLosesKeysSilently` records a report of corruption instead of failing at it | As strict, by reading. A report is accepted only if `Open` then fails with `ErrCorrupt`. |
| `TestParityAndMirrorSurviveACrashWithoutADirectorySyncByPebble` writes a copy | As strict, by reading. The expected bytes can no longer change. |
| `CrashMajorityOf` lists the ranges from their leaders | As strict, by reading. The same range loses its majority, and no other does. |
| The tests that use `CrashMajorityOf` | The two of `internal/fs/content` accepted blocked calls that failed at once, and so held no budget. They now require that those calls outlast the prompt one, and pass 30 runs. The three of `internal/fs` are sound by reading. |

# Sixth review: the commits after 39c4f11

A model that wrote none of these changes read every changed or removed line of the `_test.go` files that existed at 39c4f11. The verdicts rest on reading; the product was not broken to confirm them.

| Change | Verdict |
|---|---|
| `TestCopyRangeIntoMappedFileIsAtomic` takes three calls instead of one | **Weaker, and tightened.** The short counts are the cost of [N21](../bugs/n21-copy-range-loses-stores.md). But no concurrent read covered the third call, or two intervals at once. One read now covers all bytes, and must show a state between two calls. A copy into an unmapped file must still take one call. |
| `TestIsolatedAppenderKeepsNoOutdatedSizeAndGetsExactPosition` | Stricter about `EINTR`, and **weaker about the position**, which directly after the append is an expected failure of [T25](../bugs/t25-append-gives-eintr.md). This review extended that to the privileged mount. Only 2^62 plus the length is tolerated, and it must become exact. |
| K9: `TestBindMountSurvivesRemoteRename` | Now strict, in six cases instead of one. The first lookup of the old name may give `EINTR` before `ENOENT`, which is the cost of the fix. A mount on a file has an expected failure. |
| K30: `TestReadsStayBoundedInAnOutage` was removed | Justified. It required a gate that stays closed, and the bound is now behind the gate. One test requires that each read beyond the budget is marked, and another that a marked read takes no memory without the second budget. None measures the total. |
| K35: `TestDeadlockOfRecordLocksIsDetected` | Stricter: exactly one wait fails, and no OFD lock does. It may take 30 s; the former 1 s only ended an expected failure. |
| K38: `TestChangeOfUninspectableCallerRespectsChmodAfterKernelCheck` | Stricter: seven calls instead of one, each with its errno and a control. The race that remains has an expected failure. |
| K22: `TestSmallFilesOfOneDirectoryFillAllDisks` moved to `internal/fs` | The same 85% on a real cluster, but with **six nodes instead of seven**. Its author measured 82% in two of 20 runs on seven, which no test shows. |
| The markers of T29 and N45 are gone, that of K17 is strict, and an undecided history fails its seed | Stricter |
| `checkCallsBesideOutage`, `TestWriteFormatFixture`, `TestEveryPlantedBugAppliesAndCompiles`, and more cases in the tests of `..`, a restore and a local copy | Stricter |
| Extracted helpers, new signatures, a registry for nodes with credentials, a stored registration for a subscriber, and a wait for `DiskConfirmed` | As strict. Only the setup changed. |
| `TestScriptsShowOpenBugs` lost 17 scripts | They left with their fixes. This review did not run them. |

# Seventh review: the simulation, the scripts and the known issues

A model that wrote none of them checked the changes from 39c4f11 to 93c2b4c outside `internal/fs/mount`. A verdict without a number rests on reading.

| Change | Verdict |
|---|---|
| K22's test has six nodes instead of seven | **Weaker, and restored.** In 24 runs each, six nodes always passed, and seven missed 85% four times, with 82 to 84.9%. Seven are an intermittent expected failure, and [K22](../bugs/k22-early-enospc.md) is a known issue again. Unlike the former test, neither runs placement. |
| The quorum check after a corruption | Stricter after the fault, but **weaker before it, and tightened.** A corrupt part of the victim was exempt from the start of the run. Both exemptions now begin with the fault. Seeds 1 to 100 pass. |
| `search.go` replaces Porcupine | As strict. It accepts only an order of all calls. A call joins it only if no remaining one ended before its start, and each known result is compared on the actual state. Pruning and hash collisions can only reject. |
| The test of the limit on undecided seeds is gone | Stricter, because any undecided history fails its seed. No test reaches the limit of steps. |
| A seed may allocate 60 million objects | Stricter. Five runs of two seeds differed by at most 24 objects within a seed, so only a seed that close to the limit could fail at random. The maximum of 39 seeds was 8.9 million. |
| `page-sizes.patch` lowers `CostLimit` in a third of the seeds instead of all | **Another workload, and kept.** Fewer seeds have continuations, and more have write delegations. With the former limit, the 18 seeds that were run pass. |
| The leak check permits `TableProposer` | It follows the product, which keeps those rows. The check does not bound their number. |
| `make race` patches Pebble's in-memory disk | As strict. It appends the same zeros in one step, under the same lock. |
| `frozen_test.go`, `checkCallsBesideOutage`, `TestWriteFormatFixture`, `TestLocalCopySurvivesPowerLoss`, `restored_segment_test.go` | Stricter |
| `client/main_test.go`, `node_test.go` and `exchange_test.go` create a registry | As strict. `TestNodesWithoutARegistryWaitForEveryMember` covers a start without one. |
| The other tests, and the soak's optional cuts of links | As strict. Only signatures and set-up changed, or cases were added. |

Each marker's ID is in the known issues, after the addition of T25. Each ID there has a test or a script, except K24 and K44, which have no reproduction. No relative link is broken. Only the journal names removed tests, as history.

After this review, `TestNodeWithCorruptEngineRejoins` failed in CI and in 1 of 48 repetitions. In the latter, the restarted node had logged only 32 KiB, so one overwrite fell in that segment, presumably in padding. The test now lengthens the log first. Its checks are unchanged, and nobody else has reviewed that.

`TestManyConcurrentWritesKeepEveryByte` takes 18 s of CPU time when instrumented, and got `EIO` beside 31 other tests of the mount. `make race` now mixes the packages and gives the mount's tests priority.

`recoverFromOutdatedReplica` waited for the truncation of only one of two logs, so the outdated replica sometimes needed no recovery. Its tests failed 7 of 960 runs, and none of 960 once it waited for both. Nobody else has reviewed that.

`TestDescriptorCacheIsBounded` inspected each thread before it had certainly blocked, and failed once in the emulator on a loaded host. It now repeats that inspection, and checks the same bound. Nobody else has reviewed that. The failure suggests that a virtual machine whose stolen time counts as a thread's own can take a synchronous caller for an asynchronous one, which has not been reproduced on a mount.

`TestMajorityThatJoinedAfterTheBackupServesNothingBesideARestoredNode` has its first assertion again, and also checks that an abandoned restore ends the refusal. `TestCopiedDirectoryWithEveryWriteKeepsItsID` crashed the copy up to 100 ms before its acceptance, and failed 1 of 400 runs. It now waits for that, and failed none of 400.

When the fix of [T107](../bugs/t107-later-node-retires-rolled-back-cluster.md) was undone, `TestLaterNodeLeavesTheRestoredClusterIntactInAnyOrderOfStarts` lost its six seeds with an unnoticed rollback. The expected failure of T107 now covers the first start instead of the second. `TestDetectedRollbackFormsNoMajorityWithAnOutdatedNode` replaces the test of the removed wait.

# Repetition of single tests

After CI failed on [T117](../bugs/t117-torn-append-on-local-filesystem.md), each of about 1,200 tests outside `internal/verify` was repeated for 8 to 15 s on a loaded machine.

| Test | Failures | Cause and change |
|---|---|---|
| `TestBytesOfALostExtentAreUnreadable` | About 1 in 20 | `countMarks` asked only leaders, so its wait ended during a transfer of leadership. It now reads every node's engine. 300 runs pass. |
| `TestCopiedDirectoryWithEveryWriteKeepsItsID` | About 1 in 80 | It crashed the node before the copy was accepted, and now waits for that. |
| `TestIsolatedMountWithBlockedPageReadInflatesItsSize` | One hang | The test's process is also the mount. The kernel repeats a fault with `mmap_lock` held, which the Go runtime needs to allocate. With a thread that calls `mmap` continually, 14 of about 400 runs hung. It and two similar tests now fault in another process, and no test hung in 1,700 such runs. |

# Eighth review: the commits after 3bba8fd

Models that wrote none of these changes read them. Changes that are not listed were as strict or stricter.

| Change | Verdict |
|---|---|
| The scripts of K32, K34, T64, T82 and T85 were deleted with their fixes | **Weaker, and restored.** T64's still failed. |
| `writeBesideCompletedEntry` accepted any error, and read only a prefix | **Weaker, and restored** |
| The test of `RWF_NOAPPEND` expected the mount's errno instead of the kernel's | **Wrong, and restored** |
| The tests of T44 and T52 no longer retry | Stricter. But T44's is **partly weaker**: it refreshes a lapsed cache itself, and runs without maintenance. |
| The test of simultaneous truncations | Stricter, because it must pass. It forces one round. It and three new tests of the page cache skip a check after a stall of the machine. |
| `TestMajorityThatJoinedAfterTheBackup...` | As strict as its first version. One restored node now stops such a majority again. |
| `TestCopiedDirectoryWithEveryWriteKeepsItsID` | The same assertions. It no longer crashes the node before the acceptance. |
| `make test-kernel` | Its former 30 minutes and 6 GiB are restored. |

# Ninth review: the commits after c351041

A reviewer who wrote none of these changes read every changed or deleted test, and ran the former version where it could be ported. Changes that are not listed were as strict or stricter. Nobody else has reviewed the restored tests, and the ports were not run against a planted bug.

## Regressions that the changes had hidden

| Change | Result of the former check |
|---|---|
| `TestTimeoutGrowsOnlyForAPeerThatStallsRepeatedly` has outages 4.5 s apart instead of 1.5 s | **Hid T220.** After ten such outages, a detection took 2.3 s instead of under 0.9 s. It is [fixed](failure-detection.md#the-end-of-a-delay-t220), and the outages are 1.5 s apart again. |
| `TestFirstFaultAfterASharedLockClaimsTheMapping` faults a new page in each step | **Fails (T221).** `mmap` no longer drops pages, so a page that a read-only mapping has cached sends no request. `TestFirstFaultOfACachedPageClaimsTheMapping` is the expected failure. |
| `TestCopyOfChangingFileHasNoUnwrittenBytes` silently repeated a splice after `EINTR` | **Failed 3 of 40 runs,** and none of 60 at c351041. The error was `EIO`, because `getStatus` replaced that `EINTR`, so the repetition never ran. The test now reports one `EINTR` as N36. Since cb6473c, which passes the `EINTR` on and shortens the wait, it **fails 16 of 60 runs**, because the repetition gets `EINTR` too. With the former 100 and 10 rounds, it failed 3 of 36 under less load. |

## Restored, and passing

| Change | Verdict |
|---|---|
| A new test overwrote `acceptance/remount_test.go` | Both former tests are back, unchanged |
| `TestDelegationsOfAllClientsFitOutsideTheReserve` assumed the lowest buffer limit | It now sums the granted limits |
| 21 transfer tests ran only with small requests | 18 run with both sizes. The three that read the mount's counters passed once with the default size. |
| Four tests were deleted with the splice barrier, the locked pages and the stable size | Ported to `expiryrace_test.go`. The polled pages now need a real outage, so that test has 5 rounds of 64 pages instead of 100 of 4, and waits for the unmapping. |
| `TestRestoreScenarios` lacked the moved later node, and one order of starts | Three rows added |
| `TestDetectedRollbackFormsNoMajorityWithAnOutdatedNode` crashed two nodes | It stops them again |

## As strict

| Change | Reason |
|---|---|
| `createChunkFiles` creates its files closed | That keeps the former layout. At c351041 the 32 open files had inode numbers with one prefix, and now they spread. |
| The test of a move to a file's current name is a unit test | It forces the same call, and checks the two flags that could prevent a later move. `TestBindMountsOnFilesSurviveRemoteRenames` has the rename. |
| The scripts of T5, T175, T217, T218 and T219 were deleted | Each has a Go test, and each script passed once on the new binary. Those of K1 and T94 need configurations that are now refused. |
| The planted bugs | All 64 apply and compile. This review did not run the simulation with them. |

## Weaker, by design

| Change | Reason |
|---|---|
| No test expects `EDEADLK` for an uninspectable caller with two descriptions, or `EPERM` for its long asynchronous append | Such callers are refused unless `--allow-split-calls` is given, whose terms are in the failure model. |
| Intercepted mounts have small requests and `AllowSplitCalls` | Their filters hide callers. Few forced orders therefore run with the default settings. |
| Four ring tests are skipped on Linux 6.1 and 6.12, and three accept a refusal there | The mount no longer reconstructs the order of a ring. A refusal has no effect. |
| The tests of writable mappings need Linux 6.12 instead of 6.6 | They need the mapping inode |
| Forced orders of asynchronous requests, unprivileged mounts, inflated sizes, deferred copies and epochs | Their subjects are gone. With them went the only test that a drop writes pages back concurrently. |
| The position after an append during an outage omits the appends of others | It became exact later. It now follows the rule for every other append. |
| One restored node no longer stops a later majority, and three kinds of old store stay fenced until `node reset` | A restore is now a command |
| An emptied later node does not start at once with both clusters | It may join either. Each outcome has a row. |
| One peer that stalls repeatedly counts as slow | The majority rule is gone |
| `TestDelegationEndsBeforeTheDisksAreFull` permits a second, smaller grant | It must end too, at proportionally less space |
| The bound on all allowances is two windows instead of one | That test and its mechanism are both newer than c351041 |

## After the ninth review

A reviewer who wrote none of these changes compared each with its former version. That reviewer also wrote the restorations, which nobody else has checked.

| Change | Verdict |
|---|---|
| `TestCopyOfChangingFileHasNoUnwrittenBytes` repeated up to six interrupted splices (N36) | **Was weaker; restored.** No `sendfile` may fail, as at c351041. It passed 30 runs under load with [the fix](size-cache.md). |
| `TestDelayEndsAfterOneSecondOfFastRoundTrips` replaces `TestDelayOutlastsFastRoundTripsBetweenStalls` | As strict. The retention changed on purpose (T220), and the test checks its end to one round trip. `TestSteadyBytesKeepTheDelayBetweenSlowRoundTrips` checks the remaining retention of 4 s. |
| `TestSmallConcurrentWriteChangesShareCommits` counted requests only in a round without the failed commit | **Was weaker; restored.** Nothing bounded the commits after that failure. It now counts the commits that the nodes serve, with the workload and limit of c351041: 9 to 18 in 200 runs, against 64. |
| `TestTopFindsBusiestClientAndKeepsNamesText` waited for a sample with more uploaded than written bytes | **Was weaker; tightened.** A count of one copy would have passed in some sample. The first sample can rightly lack the upload, so the test still waits, but for a ratio of 2.25, which one copy cannot reach. 20 runs had 2.88 to 3.14. |
| `TestPathDescriptorAndBindMountKeepLocallyRemovedInode` also unlinks its mount point | As strict. The unlink is on the local filesystem, after the checks of retention, and both inodes must still be reclaimed. |

## After 2d6ce43

A reviewer who wrote none of these changes compared each with its former version. That reviewer also wrote the restorations, which nobody else has checked. Of the planted bugs of 2d6ce43, one follows a renamed call, and the others are unchanged.

| Change | Verdict |
|---|---|
| Every fourth simulation seed added snapshots | **Changed existing seeds; restored.** Snapshots have the seeds from 500000000, of which `make test` runs ten. |
| `TestSubscriberWithOnlyLateGrantsBlocksNoWriter` ends at 2.2 s instead of 1.1 s | Its precondition needs that, since keepalives protect a registration. **But 1.1 s was no longer tested; restored** as `TestSubscriberWithOnlyLateHeartbeatsBlocksNoWriter`. |
| `TestFailureOfASlowMemberStallsNoWrite` lost its assertion that a slow member is awaited | The assertion was wrong, because an outlier may be given up. **It had no replacement; added** `TestSlowMemberIsGivenUpOnlyAsAnOutlier`, which passed 240 runs, and failed 10 of 10 with a timeout of 0.3 s. |
| `TestOnlySchedulerDelayExcusesASlowLink` inverts a case of `TestQueueingDoesNotMakeALinkSlow` | As exact, but **the promise is weaker, by design** ([T113](../bugs/t113-slow-node-keeps-leading.md)). A healthy node that alone saturates its link now gives up leadership for 30 s, and twice as long at each recurrence. A general overload still moves none. **The original test is restored unchanged**, and the product passes it. |
| The shared-memory tests were rewritten | Stricter: one page is faulted again, and the expected failure T221 is an assertion. **Weaker by design:** a read-only fault on the losing mount now gives `SIGBUS`. T118 is fixed only for LMDB's lock; for other locks the test expects `SIGBUS`. `docs/semantics.md` says both. |
| The expected failure K18 became `TestLockOnDirectoryHoldsOnlyWithinItsMount` | As strict. It asserts a limit of the kernel, and no fix. |
| The overload tests wait until each writer knows the code (f842ec6) | As strict. A writer without the code is refused before it sends a byte. Writers, bytes and limits are unchanged, and the writes still start together. |
| The test of a half-open connection was deleted, and added again without its check that the measured delay stays 0 | As strict in what a caller sees: the limit on the recovery is the same. |
| Fault matchers compare `method.ID` | As strict. They match the same messages, which now use several connections. |
| `payload.pml` keeps the bytes by `HELD` instead of a synced key | It follows the new protocol. The model assumes that holder, so `payload-freed-before-replay.patch` and a crash test check it. |
| Half of the killed atomic writers wait for their file | Stricter under overload, where no kill followed the commit point. Half as many kills have the former random delay. |
| The overload soak starts its commands from another process | As strict. Its faults now last as long as it specifies. |
| `TestSnapshotIncludesAllOrNoneOfAMultiEntryTransactionDuringASplit` has one offset instead of six | **Weaker** than its first form, which took five minutes with `-race`. It also only creates its keys, where that form overwrote them. |
| `TestSnapshotIncludesDelegatedWritesAndDoesNotDelayTheNextGrant` allowed 100 writes in 3 rounds | **Was weaker, and hid the client's backoff; restored** to 20 in 4 with the fix (edf1827). |
| `TestCompletionDelaysNoHandlerAndNoEarlierResponse` replaces `TestLargeAttachmentDoesNotWaitForTheRunningBatch` | As strict. No call waits for an earlier batch's sync to be handled, whatever its size. |
| `snapshot-early-grant.patch` was deleted | The simulation never found it. Only `TestNoDelegationIsGrantedBetweenAcquisitionAndPersistence` covered S2. The patch has since returned, with a check that finds it. |
| The three restorations after the ninth review | Checked now, and as strict as they say. |
| The tests of markers, of the content cache, of pending payloads and of `mvcc` | Only signatures changed. |

## Not yet reviewed

`TestFaultWithoutSpaceForItsCopyFailsUntilPagesAreEvicted` hung once under the race detector, so completely that its own timeout printed nothing. Its failing fault ran in the mount's process, where another test had deadlocked on `mmap_lock`. That cause is inferred, not traced. A child process now makes the fault. It starts before the test opens the file, as the review of a first version required. A second review found that version weaker: the fault failed in one mapping, while the `msync` and the recovery were checked in another. One mapping of the child now has all three again, and the last load also checks its byte.

The other six tests of `pagecopies_test.go`, `expirymargin_test.go` and `mappedscan_test.go` now use the same child (`mapperProcess`). Their assertions and limits are the same, except that a short load no longer passes. About 30 other tests still map a file in the mount's process.

The first review also found 235fb0c and c423094 stricter, and this gap, by reading:

- Since 5cb5cec, CI simulates 200 snapshot seeds, without the check that a snapshot occurred, and none with slow nodes.

## Changes since 1dcd47a

Someone who wrote none of them reviewed those up to ae5c233.

| Change | Verdict |
|---|---|
| `TestQueueingDoesNotMakeALinkSlow`, the six offsets of the snapshot test, the check that a snapshot occurred, and the page copy test above | Restored. 3deb462 and a89737f had weakened the last. |
| 2fb2bd5 overwrote `acceptance/join_test.go` | It deleted three tests by mistake. 5463dd8 restores them. |
| Every fifth simulation seed gained the project workload | That changed existing seeds. 77e36a4 moves it to the merge seeds. |
| The leak check exempts `TableUsage` | Slightly weaker: its sum was checked only before the deletions. `findLeakedUsage` now requires afterwards that each row is in a replica and not zero, that replicas agree, and that the sum is the root directory. |
| The kernel version test, the scrub's minimum duration, and two tests of T227 | Changed with the design |

The next section reviews bd315eb, which removes the tests of the page cache of immutable files with that cache. The checks of the merge seeds are not reviewed.

**26db4a2 changes the timing of a failing test instead of the product.** `TestDecommissionMovesReplicasOffANodeThatFills` failed 1 of 29 runs from T230. [T230 is now fixed](../bugs/n57-decommissions-hang.md), and the test is again as it was before that commit.

Two tests changed with the behavior that they assert. `TestUpdateReplacesAnOlderLocalFile` required a replacement without `RENAME_EXCHANGE`, where `TestUpdateWithoutExchangeKeepsAnOlderLocalFile` now requires a refusal. `TestCommandsOnPathsInAMount` expects a new message for a mount point, and the former one for a local directory.

**The soak's memory check omits the read cache.** It assumed that every cache fills in the first third of a run, but the read cache must now follow the machine's memory. Seed 4101 failed only that check: a mount grew from 2.3 to 4.3 GiB in 15 minutes. The limits and the workload are unchanged, and now apply to the resident memory less `nereid_read_cache_bytes`. The tests of `bytecache` check the cache's own limit.

`TestFileOfAnotherConnectionBecomesBackingFile` raced with the reply to INIT, and failed 10 of 500 runs. It now opens a file first. Its assertions are unchanged.

`quota_limit_bypassed.py` expected a second commit of 8 MiB to succeed with 8 of 10 MiB used, and only the third to fail. It now requires `EDQUOT` from both.

`TestRecursiveCopy/*/recreated` and `aliases` required that `--update` from a snapshot overwrites another directory of the same cluster. With [T460](../bugs/t460-undelete-depends-on-paths.md) they require that it does not. Not reviewed.

An `open` for reading now commits the stores of other mounts. `runAfterNextCommit` therefore opens its file with `O_WRONLY`. `TestCallsThroughAnotherNameWriteBackStores` and `TestUnlockWritesBackMappingThatIsNoLongerWritable` read through an earlier descriptor, or they would pass without the commits that they test. The former expected failure of U51 blocked the update until its read had returned, which that read now waits for, so its replacement suspends the subscription instead. Not reviewed.

## Review of the changes from ae5c233 to a410e5a1

This review answers U45: four tests had been weakened without one. The ACL test has its 40 rounds again, and the torn-read test its 8 MiB, except under the race detector. The retry in the descriptor test and the soak's memory check were found justified.

A reviewer who wrote none of them read the changed and removed lines of the tests, the scripts, the soak and the simulation. Up to 30da106c, a filter omitted the lines in which only identifiers changed. Changes that are not listed were as strict or stricter. Nobody else has checked the restorations.

| Change | Verdict |
|---|---|
| `TestAsynchronousReadIsNeverTorn` went from 8 MiB to 3 (4f469212) | **Weaker, and restored:** 3 MiB lie within one chunk. It passed 20 of 20 runs. With the race detector one run took 151 s of the 240 s that its body may take, so that build keeps 3 MiB. |
| `TestRemoteACLChangeDecidesNextCheck` went from 40 rounds to 20 (7eea8eba) | **Weaker, and restored.** It passed 20 of 20 runs, and 6 of 6 with the race detector. |
| `TestDescriptorCacheIsBounded` repeats an inspection | Justified. Its thread is not yet blocked when it sends its ID, unlike the sender of a request. The bound is still exact. |
| The soak's memory check omits the read cache | Justified: `TestCacheShrinksUnderPressureAndGrowsAfterwards` checks that cache's limit. **But it was skipped if every request for the metrics failed,** which is now a finding. No long soak has run since. |
| The timer of `stopped_mount_stale_mapping.py` | As strict. The load begins while the mount is stopped, and a stale page answers at once. The mount resumes 10 s later, because a dropped page waits for it. |
| The lists of `script_test.go` | **Weaker for T57,** whose marker became intermittent. Its script does not control the interval in which the bug shows. K15's script must now pass. |
| The load of `TestAppendsWaitWhileTheirBatchesAdvance` | Justified. It asserts that the queue outlasts the timeout, and the case of its first form is the expected failure U40. |
| A quarter of the snapshot seeds gained a schedule, and half of all seeds lease proxies | No check was removed, but **both change existing seeds,** so an earlier seed number no longer replays its run. Not restored: that would change them again. |
| The concurrent test gained two methods | Stricter, and it changes the calls of existing seeds |
| bd315eb deletes `sealed_test.go` and the test of seals | Their subject is gone |
| `TestUnwritableMarkerDirectoryStopsNoNode` is deleted, a stalled marker delays every sync, and a lack of space deletes no snapshot | They asserted the bugs U24 and U22. The replacements are as exact. |
| Locks of `O_RDONLY` descriptors now expect `ENOLCK`, and an update keeps the mode of a live directory | They asserted U49 and U12. The permitted locks are still checked. |
| Two tests of reads into a mapping use io_uring, or two overlapping AIO reads | As strict. They keep the path on which the kernel fills the pages, and `TestAIOReadIntoMappingSurvivesAnExpiry` covers the other. |
| `reconnect` probes with `Chtimes`, `TestFileOfAnotherConnectionBecomesBackingFile` opens a file first, and `quota_limit_bypassed.py` requires two refusals | The first two change only a wait. The third is stricter. |

### Markers that passed either way

| Bug | Runs that showed it | Now |
|---|---|---|
| T113 | 60 of 60 | Strict |
| U41, N40 | 60 of 60, 20 of 20 | `ExpectFailureInAnyAttempt`, which fails if ten attempts pass |
| K14 | 0 of 20 | Still intermittent. No request separates the kernel's two steps. |
| T26 | 0 of 20 | Still intermittent. The tested kernel, 7.3, waits in `invalidate_inode_pages2_range_killable`, so **neither `killDuringInvalidation` test needs the guard there.** |

T28 had no marker then. It now has one, on a mount that is adapted to a kernel before 6.12.

### Planted bugs for the lease proxies and the pause

| Planted bug | Test | Failed runs |
|---|---|---|
| A proxy forwards no recall | `TestChangesAreVisibleThroughLeaseProxies` | 5 of 5 |
| A proxy refreshes no subscriber | `TestWritesAreVisibleToMappingsThroughLeaseProxies` | 5 of 5 |
| A barrier pauses no command | `TestSnapshotFollowsRealTimeOrderDespiteClockOffsets` | 10 of 10 |

The soak is unchanged, and [misses the last](snapshot-access.md#the-soak).

`TestSubscriberWithOnlyLateGrantsBlocksNoWriter` and `TestWaitForAGrantFailsIfEachEndsBeforeItArrives` need grants that end before they arrive. An ordinary client now gets usable ones at their delay, so their subscriber is a read-only client. Their delays and assertions are unchanged. `long_delay_hangs_calls.py` now also requires that each call succeeds. Not reviewed.

`TestRecursiveCopy/*/update` and `resumed` now give the entries of their simulated interruption the marker of an incomplete copy. `resumed` had expected `--update` to set the immutable flag of an unmarked file that is not older, which it may not change, and now expects that path to fail. Not reviewed.

The tests of a stopped mount in `stop_test.go` allowed its dirty pages to stay cached, and now require that none does. `TestSyncfsCommitsMappedStores` lost its marker, and keeps its mapping in a child process. Not reviewed.

## For Linux 6.12

| Change | Reason |
|---|---|
| `killDuringInvalidation` starts a readahead, and repeats its invalidation every 100 ms | A splice locks no page on that kernel, so the set-up failed. The checks are unchanged. |
| `TestPageReadAfterATruncationDoesNotWaitForAReturnedWrite` is skipped if its splice has no cached page | Its order cannot occur on such a kernel |
| That skip examines only the second page | A raise of the size had created another. It still runs on Linux 7.3. |
| Before Linux 6.12, `TestOpenDoesNotWaitForBlockedRefresh` is the expected failure of T28, and two tests of direct reads open with `O_RDWR` | `O_RDONLY` reads through the page cache there. They are unchanged on later kernels. |
| `TestCloseFailsAfterUnpublishedStoresUntilASyncSucceeds` stores after it has installed its hook | A late renewal can commit an earlier store. The checks are unchanged. |
| `stopProcess` waits until each thread is stopped or uninterruptible, instead of calling `waitid` | A thread in a call on its own mount cannot stop, and stops before it runs any code again |
| `TestSyncfsDuringAnotherCommitsItsOwnStores` also ends its hook if the second store waits in `fuse_wait_on_page_writeback` | That store waited for the hook. Such a run does not force the order. |

## Review of the changes from a410e5a1 to 5eff448f

A reviewer who wrote none of them read the changed and removed lines, and ran nothing. Changes that are not listed only add checks or follow a signature.

| Test | Change | Verdict |
|---|---|---|
| The simulation's check of cached sizes | Omitted for 11 s after `takeOverLock` tries to end a session, since seed 750000119 failed | **Weaker.** The workload ends a session as the product no longer does, but the exemption covers every client. Setting `EndedSessionFieldWasLive` in `endPinningSession` should make it unnecessary. |
| The simulation's checks of errors and of expired sessions | They need an outage or a full disk near the call | Stricter with harmful faults. **Weaker with only `harmlessFaults`,** where no `EIO` or expiry passed: an observed outage now excuses them, and the descriptors of merged ranges are never forgotten. |
| The simulation's calls on snapshots | A refusal for space passes in a seed with faults | Stricter: any error passed there. |
| `.ci/run`, `simulate-classes` | 2,000 ordinary seeds instead of up to 5,000 in three minutes, and 150 with slow nodes | Justified. The set no longer depends on the machine's speed. |
| Two planted bugs of snapshots | They follow the changed code | Equivalent. `snapshot-chunk-freed` now retains nothing. |
| `TestMountWithoutGuardExits` | Unchanged, but a mount now replaces its guard at once | **Weaker:** a new guard can start between the two kills. Stopping the mount first would prevent that. |
| `killDuringInvalidation`, `runAfterNextCommit`, two tests in `stores_test.go` | Other set-up, and reads through an earlier descriptor | As strict. The reads would otherwise commit the stores under test. |
| `TestSubscriberWithOnlyLateGrantsBlocksNoWriter`, `TestWaitForAGrantFailsIfEachEndsBeforeItArrives` | A read-only subscriber | Justified. The delays and assertions are the same, and a new test covers the ordinary client. |
| `TestRecursiveCopy`: `recreated`, `aliases` | `--update` from a snapshot overwrites nothing in its cluster | Justified by T460. Overwriting is still checked on another filesystem and without `--update`. |
| `TestRecursiveCopy`: `update`, `resumed` | The entries have the marker, and an unmarked file without its flag fails | Justified. `TestUpdateCompletesACopyThatEndedAtAnyStep` covers real interruptions. |
| The marker of U51 | Its case must pass. The remaining case has an intermittent marker. | Justified, but that marker cannot fail, and the passing test suspends the subscription instead of the update. |
| The markers of U7, U8, U40 and T267, and 17 entries of `script_test.go` | They must pass | Stricter. The remainders of U6, U7, U8, U50, K13 and T228 have no expected failure. |
| The markers of T113, U41 and N40 | They fail if the bug does not show | Stricter |
| `stop_test.go`, `long_delay_hangs_calls.py`, `quota_limit_bypassed.py`, the soak's memory check | No page may stay, each call must succeed, both commits must fail, and a missing measurement is a finding | Stricter |
| `TestAsynchronousReadIsNeverTorn`, `TestRemoteACLChangeDecidesNextCheck` | 8 MiB and 40 rounds again | Restored, except for the length with the race detector |
| `TestRecoveryLeavesNoPinOrLockThatWentBack` | Shared set-up | As strict |
| `TestRandomLinksDuringConversionsKeepEveryFileInAProjectOfItsNames`, which is new | From 75 rounds to 15, with other seeds | Weaker than its first form, because of its duration and not after a failure |

Since that review, seeds with only `harmlessFaults` accept no `EIO` or expiry again, and two tests of `syncfs` install their hooks before their stores. The other weaker checks remain.

The final `fsck` of a seed now treats unreadable bytes as the expected failure [T454](../bugs/t454-moves-leave-chunk-unreadable.md), for 5 s and only for a chunk with a corrupt part. Seed 856 had failed. A second reviewer found that **weaker,** with no fix attempted and no deterministic test, and asked for the restriction to that chunk. It found `cutPower`, which follows seed 258, as strict, and the hooks of the `syncfs` tests sound.

Both exemptions of the simulation have since been removed.

| Test | Change |
|---|---|
| The final `fsck` of a seed | It tolerates no unreadable bytes, because T454 is fixed. |
| The check of cached sizes | It is never omitted. `endPinningSession` sets `EndedSessionFieldWasLive`, and then releases the one pin itself: the field alone would delay the lock by 11 s, beyond the 10 s for which `takeOverLock` waits. `delegation-omits-pin` and `lock-not-fenced` were both found by seed 14. |
| `TestCorruptBytesAreReportedOnlyIfAMajorityResponds` | It expected `unreadable bytes` while a node was stopped, which was [T500](../bugs/t500-fsck-unreadable-while-node-is-down.md). It expects `unavailable bytes` then, and `unreadable bytes` once the node is back. |
| `TestMountWithoutGuardExits` | It stops the mount before it kills the guard, so no guard replaces that. Its marker still passes either way: T26 showed in 0 of 15 runs on Linux 7.3. |
| `TestAsynchronousReadIsNeverTorn` | It has 8 MiB under the race detector too, which took 88 s instead of 45 on a saturated machine. Its io_uring half is now `TestRingReadIsNeverTorn`, with its own timeout. |

`TestTruncationSplitsAnExtentOnFullDisks` must now pass, with 200 files instead of one. The marker of T102 has moved to a test with half of the reserve.

## The review of c42a2827 to df8d7194

A reviewer who wrote none of them read every change to an existing test in that range.

| Change | Verdict |
|---|---|
| Both exemptions of the simulation, the torn-read tests, T102's splits, elections with slow syncs, the lists of scripts | Stricter. The simulation now exercises the release of a pin by the maintenance less. |
| `TestCorruptBytesAreReportedOnlyIfAMajorityResponds`, `TestRingReadIntoMappingSurvivesAnExpiry`, and the other changes for Linux 6.1 and 6.12 | As strict |
| `TestMountWithoutGuardExits` | Its set-up is restored. Its marker still accepts both results. |
| `TestOpenDoesNotWaitForBlockedRefresh` | **Weaker before Linux 6.12,** where it is the expected failure T28 |
| `TestSyncfsDuringAnotherCommitsItsOwnStores` | **Weaker on Linux 6.12** if the store waits for a writeback, because the order is then not forced. The former hook deadlocked there. |

## After that review

`TestDecommissionWaitsForThePartsThatAFormerMemberRetains` has lost the marker of T502, and also runs with fragments. It calls `DecommissionWithoutLoss`, as the command now does, and expects its error instead of a deadline of 30 s. A reviewer found that stricter.

In `TestRenameOfDirectoryWithBindMountHasOneWinner`, the revalidation of the new name now has an uninspectable caller. Since [T524](../bugs/t524-exchanges-leave-name-interrupted.md), no other one gives the directory the new binding that this case needs. A reviewer found the same assertions, and **slightly weaker** coverage: no inspectable revalidation remains in it.
