# The promises against recorded calls, at df8d7194

An independent test made these records and verdicts, on 13 busy cores of Linux 7.3, with the data on tmpfs. The fixes of T502 and T524 came later. The IDs are those of the list of promises that an independent review drew from the requirements and the manual of 30da106c.

| Run | Setup | Calls | Faults | Linearizable histories | Register reads | Reports |
|---|---|---|---|---|---|---|
| 36 mounts, 5 min | 5 nodes; registers `inline`, `size`, `page`; node, mount and link faults; 55,591 requests to lease proxies | 128,965 | 83 | none used | 217,525 | 0 |
| Default, 6 min | 7 nodes, 3 mounts; default workloads with snapshots and Go clients; node, mount, wipe and 8 kinds of link faults, up to 30 s | 535,558 | 55 | 483 of 483 (2 in subsets) | 392,446 | 1 |
| Extra, 4 min | 5 nodes, 3 mounts; page cache workloads, `go-cancel`, `sequence`, `race`, `shrink`; mount and node faults | 387,395 | 57 | 62 of 62 (6 in subsets) | 256,984 | 1 |

Faults count each affected member. Equal register reads share a recorded call. No history was undecided, `fsck` found 0 problems after each run, and no log had an error or a panic.
In the first record, the checker detected 10 of 10 injected stale reads, 10 of 10 future reads, and 6 of 10 reads that were stale by one version.

**The two reports.**

- Default: a `pwrite` gave `EIO` 1.4 ms after SIGKILL of its mount. It repeats, and is now part of T232.
- Extra: a `sendfile` returned 3,749 correct bytes and ended at a page boundary, while its mount was killed. The tester judged that a legal short count. It was not repeated.

**Tolerances removed:** E9 and K15 (mappings of a paused mount; mappings, splices and asynchronous reads of a killed one), H3, the short read of K13, K14, W18, and `EIO` under T232.
With W18 the model was corrected: a mapping shows zeros beyond the end of the last page's data, also beside a change.

**Tolerances kept:** T223 (used 6 times, 5 of them after a pause of the mount rather than an isolation), `EPERM` of T232 (2), N36 (0), N16 and K20 (not counted); `SIGBUS` of a faulty mount or in an outage (S24, 751);
unsynced stores of a killed mount (2); late changes of a killed mount; errors in outages, or of a killed mount; calls below 8 s.

A verdict with "Only" covers that clause. The rest of that promise is not checked.

| Promise | Verdict | Scope |
|---|---|---|
| B1 | held in the record | With kills of all nodes and 2 wiped disks. No power cut: the data was on tmpfs |
| B2 | held in the record | Reads, stats and listings |
| B3 | held in the record | Writes up to 10 MiB |
| B4 | held in the record | Names, tree walk and fsck |
| B5 | not checked | No majority loss of the records lasted 25 s. See S2 |
| B6–B7 | not checked |  |
| B8 | not checked | Splits at 4 MiB were configured, but not counted; no rates or scans |
| B9 | not checked |  |
| S1 | held in the record | Only: no fsync needed, and no cycle |
| S2 | violated | Outside the records: T559, EIO after 525 s. The records show only that calls wait through failovers |
| S3 | held in the record | Only: never stale. Time bounds and suspends not checked |
| S4 | not checked |  |
| S5 | held in the record | Killed writers and canceled Go calls |
| S6–S9 | not checked |  |
| S10 | violated | Errno only: 1 pwrite gave EIO at a kill; 4 ECONNABORTED and 2 EPERM (T232) |
| S11 | not checked |  |
| S12 | held in the record | Only calls up to about 20 MiB; EFAULT not checked |
| S13 | not checked |  |
| S14 | held in the record | Only O_APPEND, fstat and SEEK_END |
| S15 | held in the record | Only the snapshot: 221 large listings. seekdir and outages not checked |
| S16 | held in the record | Only: chmod and chown decide the next call |
| S17 | held in the record | Only: mtime never went back. No wrong clock |
| S18 | held in the record | Only: `access` and `open` for writing give EPERM |
| S19 | held in the record | Only mutual exclusion: 33,671 writes under locks |
| S20–S21 | not checked |  |
| S22 | held in the record | Also on paused and killed mounts; execve not checked. 6 copies gave EIO (T223) |
| S23 | not checked |  |
| S24 | held in the record | Only: no stale page on a cut-off mount. The errors after the timeout not checked |
| S25 | held in the record | Only durability and visibility of synced stores |
| S26–S27 | not checked |  |
| S28 | held in the record | Only atomic commits: 966 in the file histories |
| S29–S31 | not checked |  |
| S32 | held in the record | Only extend, punch, zero, NOREPLACE and EXCHANGE |
| S33–S34 | not checked |  |
| C1 | held in the record | Only: nothing stale |
| C2 | not checked |  |
| C3 | held in the record | Only reads of files |
| C4 | held in the record | Only atomic writes and replacements |
| C5–C10 | not checked |  |
| C11 | held in the record | Only: Wait missed no creation outside faults |
| C12 | held in the record | Only: canceled changes are all or nothing |
| C13–C15 | not checked |  |
| P1 | held in the record | 34 cuts, 8,623 repeated reads |
| P2–P5 | not checked |  |
| P6 | held in the record | Only: paths disappear |
| P7–P10 | not checked |  |
| Q1–Q2 | not checked |  |
| Q3 | held in the record | Only: usage equals the files at the end, and fsck |
| Q4 | held in the record | Only: EDQUOT has no effect and loses no write |
| Q5–Q8 | not checked |  |
| Q9 | held in the record | Only: a change decides the next call |
| Q10 | not checked |  |
| L1–L10 | not checked |  |
| L11 | not checked | fsck found 0 problems after each run, which does not test fsck |
| L12–L20 | not checked |  |
| L21 | not checked | Not in the records. 33 cases with bind mounts passed at 82f56132 |
| L22–L24 | not checked |  |
| O1–O16 | not checked |  |
| O17 | not checked | Not in the records. T501 passed at 82f56132 |
| O18–O19 | not checked |  |
| O20 | not checked | Not in the records. T102 passed at 82f56132 |
| O21 | not checked |  |
| O22 | held in the record | Only: restarts of a majority lost nothing |
| O23–O26 | not checked |  |
| R1–R17 | not checked |  |
| X1–X16 | not checked |  |
| M1–M15 | not checked |  |
| F1–F7 | not checked |  |
| E1–E37 | not checked | Exceptions, not promises |
