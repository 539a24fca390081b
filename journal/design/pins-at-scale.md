# Pins take no distributed transaction

## Problem

The first mixed load on 60 nodes and 300 mounts (`--round-rate 0.2 --file-rate 0.5 --split-size 32MiB`, 2-core machines) collapsed in its
fourth minute. Calls took up to 30 s, and at least 228 failed with EIO. No answer was wrong.

A CPU profile showed nothing: the machines were 80 to 90% busy, mostly in the network stack. The nodes' commit latency did. Its mean was 10 to
40 ms on most nodes, and 2.7 s on the leader of the system range. The logs of slow requests gave the chain:

1. A file that stays open for 0.5 s is pinned. A pin was a transaction anchored at its session, so one range coordinated every pin of the cluster.
2. Each pin held a shared lock on its inode's orphan key until that range had committed. Unlinks, `rmdir` and renames waited for those locks.
3. Slower calls keep files open longer, which causes more pins.
4. An attempt that timed out after 3 s added an abort and a retry. The saturated leader then looked like a slow disk, and passed the load to the
   next replica: 34 transfers in four minutes.

## Options

| Option | Verdict |
|---|---|
| Split the system range by load | Done at the same time, for the heartbeats of 2,000 sessions. It divides the load by up to 16, but the locks and the feedback remain. |
| Anchor the pin at its inode | Moves the lock to the heartbeat key. [Rejected before](reclamation-epochs.md). |
| Batch the pins of a round | One unavailable range fails the others, and each batch still locks. |
| Two commits and a read | Chosen. The index entry, then the pin, then a check that the session is still live. |

The price is that a pin can land after its session has been removed. Such a pin guards no file lock, because a lock is set only after the check, and
the reclaimer releases it when it meets it. The first lock on a file takes three round trips instead of two.

In the same run, each move of a directory to another branch took a shared lock on every ancestor up to the root, and queued behind the
`mkdir` and `rmdir` calls of the run's directory. The cycle check now stops at the lowest common ancestor.

## Result

The same load and faults, for the first 4.5 minutes, one run each:

| | Before (a9ba3b3) | After (6b64442) |
|---|---|---|
| Calls over 2 s | At least 6,000; each worker's list was full | 550, including 17 waits for a lock |
| Longest call | 29.8 s | 4.8 s |
| EIO | At least 228 | 0 |
| Requests over 1 s in the nodes' logs | 13,740 | 113 |
| Mean commit at the nodes | 191 ms | 20 ms |
| Idle CPU, median of nodes and of workers | 20%, 9% | 19%, 10% |

The second commit has the split of the system range, both changes above and unrelated work. Their separate gains were not measured.
Seven of the 30 workers had three quarters of the remaining stalls, and were over 90% busy.

## Wrong guess

The first version skipped the pin of an inode that does not exist, on the assumption that it had been deleted, and recorded the pin as done. But a
file is open before its creation commits. A creation that outlasted a pin round was never pinned, and its file was reclaimed while open. 700
simulation seeds passed; seed 103 of a later commit found it, and 882083d fixed it.
