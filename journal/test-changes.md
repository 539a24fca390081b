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
