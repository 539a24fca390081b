# T524: a name gives `EINTR` without end after exchanges of directories with bind mounts

**Found by** an independent test. Two threads of a mount exchange `b` and `c` while another mount exchanges `a` and `b`, and one of those directories has a bind mount below it. Each later call on one name then gave `EINTR`, in one case for over a minute. The bind mount stayed at the old name, so writes to the new one went to the directory beneath. It showed in 12 of 373 trials at 1f3c4fe3, and for the tester in 1 of 351 on the release and in 0 of 377 without bind mounts.

**Cause.** A lookup [rebound](k9-bind-mounts.md) a directory to a name, and so displaced the node of an entry that the kernel kept. Once the directory had moved on, each revalidation of that entry counted as a late one of the directory, and got `EINTR`. By reading, the error became permanent more often when every former name began to be kept (f4eab447); that was not bisected. A trace of the lookups, renames and bindings showed these orders:

| Order | Fix | Test |
|---|---|---|
| The lookup read the store before a local exchange, and rebound afterwards | It starts again if a rename has moved the node of its name since, or is moving that or the directory. Two exchanges restore the node, so the time of its last move is compared too. | `TestLookupThatOverlapsLocalExchangeKeepsBindMounts`, `TestLookupThatOverlapsExchangesChangesNoBinding` |
| A revalidation rebound between the lookups of an exchange and its request. Or it arrived just after an exchange, probably for the entry that had left. | A revalidation displaces no binding. Its reply has the moved node, so the kernel drops the entry and repeats the lookup under the lock of the parent. That one rebinds. | `TestRevalidationBeforeLocalExchangeLeavesEveryNameUsable` forces the first |
| A search for mounts overlapped an exchange, and attributed a mount to the other directory | An exchange of directories first updates the known mounts. No search removes a directory within 1 s of its local rename. | Not forced |

**Measured**, with six workers and a traced build on a busy machine:

| Build | Stuck trials |
|---|---|
| Before | 15 of 236, counted after 3 s; at least two of those ended after 5 s |
| First fix | 2 of 331, counted after 8 s, as below |
| All, but the second only for a node that had been renamed locally | 3 of 647 |
| All | 0 of 1,296. The last 455 also checked that each bind mount had followed its directory. |

**What remains**, by reading. A revalidation that the mount cannot recognize still rebinds, so the second order remains for a caller that it cannot inspect. A mount that another namespace has made within the last second can be attributed to the wrong directory. The branches that give `EINTR` to a late revalidation still have no bound. Only Linux 7.3 was tested; by its source, 6.12 detaches an entry whose revalidation overlaps a local exchange. The script `exchanges_leave_name_interrupted` inspects every caller, and no longer shows the bug.

**Cost.** One more search for mounts when a directory with a bind mount has replaced a cached name. Exchanges of directories make two `poll` calls, and cause one search a second.

**An independent test of the fix** had no endless `EINTR` in 1,506 trials, against 6 of 122 at c42a2827, and no violation in 204,385 recorded calls. One trial across three parents still lost its bind mount, against 4 of 122. That has no known cause and no test. Exchanges that race with remote ones fail more often with a transient `EINTR` or `ESTALE`: 81 times in 219 trials, against 11 in 193 just before the fix, and none in 100 at c42a2827. The fix stays, because a lost bind mount sends writes to the directory beneath it.
