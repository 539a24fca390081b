# Faults on the real binary

The failure handling had been tested in one process. This entry runs it on real processes, disks and networks, and records what broke, the fixes and what still misses.

## Machines and revisions

The separate machines were virtual, with a 2 ms round trip, and with network tunnels that used their own cores. Their throughput says little. Each figure is from one run unless a count is given.

| Name | Layout |
|---|---|
| Wide | 6 nodes with 8 cores each; 4 workers with 4 cores and 2 mounts each |
| Power | 4 nodes with 2 cores each; 1 worker with 2 mounts. A power loss drops unsynced writes. |
| Single | `nereid cluster start` on one otherwise idle machine with 8 cores |

"Before" is e316b22. "After" is 93d8a6e for full disks. Elsewhere it is 7a8e187, or the working tree from which that was committed. The ballast, the manifest check and the shared-disk accounting came later, and have only run in the test suite.

## Power loss (Power)

Fourteen processes created small and large files, overwrote, appended and renamed, and logged each acknowledged call on the worker's own disk. Afterwards every logged call was compared with the mount, and `nereid fsck` ran.

| Revision | Losses of one node / of all | Acknowledged calls | Lost | Failed | fsck |
|---|---|---|---|---|---|
| Before | 3 / 4 | 40,616 | 0 | 0 | clean |
| After, disks limited to 1,500 IOPS | 1 / 4 | 12,486 | 0 | 14 | clean |

One outage of the second run lasted 35 s on purpose. Each process got one EIO after 25 s, and the mounts recovered by themselves.

## One node fails at peak load (Wide)

`nereid bench handoff MOUNT --workers 2 --file-size 2GiB --participants 4` verified all 8 files at 0.28 GB/s, with a longest call of 1.39 s. With a node killed after 20 s it did the same, with 1.15 s. Both are from before.

For the table, three workers repeated `bench handoff --workers 4 --file-size 256MiB`. The fourth repeated `--workers 8 --file-size 1MiB --write-size 16KiB`, and the `write_stall` case of the peer benchmark. Each fault lasted 10 to 25 s, and the figures include the node's return. No call failed in any run.

| Fault | Longest call before | After |
|---|---|---|
| SIGKILL (before), power loss (after) | 1.15 s | 1.47 s |
| Pause | 1.04 s | 1.13 s |
| Partition from everything | at most 1.15 s | 0.89 s |
| Partition from the other nodes only | 1.11 s | not run |
| Disk at 10 MiB/s and 100 IOPS | 19.9 s | 1.00 s |
| Disk at 40 MiB/s | not run | **2.07 s** |
| Partition from the workers only | **11.0 s**, the whole partition | not run; see below |

A restart that made the cluster rebuild a whole node gave one call of 1.79 s.

### A worker that is cut off from a leader

Such a worker reaches a majority, but waited for the whole partition. It now names the unreachable node in its request, and a follower of that node forwards it. A worker cannot tell this case from a paused leader, so the follower abandons the call when its own leader changes, and a failover takes no longer. In `TestClientCutOffFromLeaderIsServedThroughFollower` five calls take under 1 s of virtual time in all, most of it the detection.

### The slow disk

A node with a slow disk kept its leadership, because its heartbeats were healthy until one sync took 10 s.

1. Heartbeats now carry the longest recent sync. A node above 300 ms that is also 8 times slower than most peers transfers its leadership, as one with a skewed clock does. An absolute threshold would move leaders under overload, when every disk is slow. A client also abandons a bulk call after 500 ms if its node is not the leader. This gave 15.4 s: one sync of the log waited 15 s behind payload writes, and a transfer waited for the leader's own applies.
2. Such a leader now transfers as soon as the target has its log. Its pending proposals get an unknown outcome and are retried exactly once. This gave the figures above.

## Large writes (Single, 6 nodes, before)

| Check | Result |
|---|---|
| `nereid write` of 4 GiB | 97 ranges, 90 MiB of client memory, 7.0 s |
| Killed after 256 MiB, paused after 2 GiB, killed 0 and 30 ms after the end of 4 GiB | Old, old, old, new. The abandoned bytes were freed within 27 s. |
| 64 MiB, killed 0 to 57 ms after the end, 20 times | 5 old, 15 new, none mixed |
| Longest concurrent read during those 4 large writes | 28 ms |
| A write while a reader is isolated, 3 times | 0.36, 0.46 and 0.76 s |
| Truncate of 4 MiB (3 times) and of 4 GiB | 4.0 to 5.3 ms, and 5.3 ms. `du` fell from 13 GiB to 0.2 GiB in 17 s, and so did `statfs`. |
| Unlink of 4 MiB (3 times) and of 4 GiB | 3.2 to 5.8 ms, and 1.7 ms. Both fell to 0.4 GiB in 22 s. |

## Growth (Single, before)

With 3 GiB stored and two handoffs repeating, three `cluster add-node` made 9 nodes. After 100 s each had 13 or 14 leaders and used 1.2 to 1.4 GiB. A killed node was replaced after 63 s, of which 60 s are the repair delay. No call failed, the longest took 0.88 s, and fsck was clean.

## Full disks (Single)

Sixteen processes created files until ENOSPC and deleted them. Then one wrote 16 MiB. "Real" is a small ext4 filesystem for each node.

| Disks | Files | Before | After |
|---|---|---|---|
| `--capacity`, real, one of 3, one of 4 | 4 MiB | Writable 6 to 19 s after the deletion | Real: 24 s |
| `--capacity`, real; 256 MiB | 30 kB | Still full 60 s after the deletion | Writable after 5 to 6 s |
| One of 3 real; 256 MiB | 30 kB | The full follower crashed | ENOSPC; writable after 8 s. One call took 7.6 s. |
| `--capacity` | Empty | No ENOSPC at 3.4 times the capacity | ENOSPC at 16 MiB; the space returned |
| Real | Empty | Two nodes crashed (128 MiB) | ENOSPC at 40 MiB, but see the misses |

- Only a leader's own disk refused inline writes, and nothing refused creates. A leader now refuses both when gossip says that any replica is full.
- Pebble compacts only in response to writes, and keeps up to five recycled logs of 32 MiB. A nearly full node now compacts by itself, and the memtable shrinks with disks below 8 GiB.
- If another program filled the disk, the next write to the log stopped the node. That write now deletes a ballast file of up to 16 MiB, and then waits for space for 10 minutes. The first ballast was preallocated without a size, which a file copy loses.
- Nodes that share a filesystem each reported all of its free space. The sum now counts it once, unless they have a `--capacity`.

## Corruption

A corrupt engine stopped its node until an operator wiped it. The node now retires the store and joins under a new ID, as with a stale disk. Its ID and its peers are in a checksummed file outside the engine for that purpose. The scrub also verifies every block of the engine's tables.

The test with a damaged manifest found a worse problem. Pebble takes any invalid record in its manifest for an interrupted last write. It forgot the later tables and replayed the newest log, which gave a state with a gap and a current write counter. Raft happened to panic on it.

1. Requiring the log that the manifest names failed at once: after a recovery, Pebble records a number that no log has.
2. The start now refuses an invalid record unless it could be a partial write: it lacks its end or a sector, and no valid record follows it.

## Overload (Single, 3 nodes, 4 mounts)

The counts are threads per mount. Large calls have 4 MiB, small writes 16 KiB, tiny writes 100 bytes and small reads 32 KiB. The limits are 1,024 MiB for a node and 256 MiB for a mount.

| Load | Revision | Longest call | Peak node, MiB | Peak mount, MiB |
|---|---|---|---|---|
| 64 large writers, until the disk was full | Before | 3.4 s | 353 | 218 |
| 100 large readers, 25 s | After | 2.9 s | 246 | **263** |
| 128 small writers, 45 s | After | 0.4 s | 906 | 123 |
| 48 each of large writers, small writers and large readers; 32 each of tiny writers and small readers; 25 s | After | 2.8 s | 864 | **313** |
| 96 small, 64 tiny and 4 large writers, 45 s, until the disk was full | After | 1.7 s | 893 | **360** |

The only errors were ENOSPC on the full disk. No session expired, and the only changes of leader were one in each of two runs, with a logged placement action. Saturating inline writes logged no memtable stall at the default size. A node that caught up did log some.

Bulk responses are now reserved before they are read: 128 MiB for a node, and 8 MiB for a connection, so that a paused client holds a quarter at most. With 100 large readers, two alternating runs of 5 s completed 2,736 and 2,508 reads. Without the reservation and the abandoning of slow calls they completed 2,640 and 2,526, and with the reservation alone 2,379 and 2,448.

## Fuzzing

`scripts/fuzz.sh 8s` ran 14 targets without a finding. Writing the target for the payload index showed three decoders that would panic on a value of the wrong length or without a reference; they now return errors.

## Misses

The first three and the one on ENOSPC were addressed later; see `write-stalls.md`.

- A disk at 40 MiB/s stalled two calls for just over 2 s, and a nearly full disk of 256 MiB stalled one for 7.6 s.
- A mount with 100 or more concurrent calls can exceed 256 MiB.
- Responses with inline extents or listings are bounded for each request and each connection, but not across clients.
- Deleting 70,000 empty files from full filesystems of 40 MiB overran their 4 MiB reserve, and a node stopped (7a8e187; with 93d8a6e the deletion did not finish either). With a ballast of 16 MiB, 30,000 files filled them and the deletion succeeded. A store that is created on such a disk has a ballast of only 1 MiB, and was not tested.
- The staged bytes of a write that failed with ENOSPC stay for up to a minute. A program that repeated a 16 MiB write every 20 ms kept a 64 MiB disk full for 3 minutes. The acceptance test therefore waits for the space, and then expects its first write to succeed.
- A corrupt engine loses all replicas of its node. If two nodes that share a range are retired before the first is rebuilt, that range is unavailable, and its bytes remain only in the third replica and the retired stores. There is no tool that recovers it.
- A manifest that is cut short, or damaged only in the header of its last record, still looks like a partial write.

## Second check, after the rewrite of the log, leases, failover and placement

Its author wrote none of the system. The separate machines were virtual, with 2 cores each: 6 to 9 nodes, and 2 workers with 2 mounts each. They were saturated, so their latencies say little. Each row is one run.

Each worker ran two loads at once:

- `nereid bench mixed MOUNT MOUNT --max-file-size 256MiB --participants 2`, with `--round-rate 0.3` in all runs but the first.
- A separate verifier with 8 processes. They created, renamed and unlinked small files, appended, truncated, and overwrote up to 6 MB at a time. Each kept a model of its files, and compared every byte through the other mount 8 to 100 steps later and at the end. After a failed call it accepted only the old or the new state. It reported a lost byte and a reverted rename that were planted in a local directory.

| Promise | Checked by |
|---|---|
| Durable | The verifier's model across power losses; the hashes of its files at the end of each later run |
| Visible | Reads through the other mount; the linearizability checks of `bench mixed`; the isolated reader |
| Atomic | Failed calls in both loads; killed and paused writers |
| Sound | The tree, unlinked-file and handoff rounds of `bench mixed`; `nereid fsck` |
| Never divergent | The restored disk; the mount without a majority; the comparison of replicas in `fsck` |

### Power loss

| Revision | Losses of one node / of all six | Verifier: acknowledged / failed | `bench mixed`: calls / failed | Violations | fsck |
|---|---|---|---|---|---|
| 1e1b3a5 | 2 / 8 | 29,075 / 15 | 418,434 / 288 | 0 | clean |
| 5745b7d | 1 / 6 | 27,871 / 0 | 292,824 / 0 | 0 | clean |

Every node kept its ID, and none reported corruption. In the first run, three losses had disks limited to 1,500 IOPS, one came 2 s after a restart, and one outage lasted 43 s. The verifier's failures were all in that outage. A path lookup can wait 25 s for each request, and the longest call took 50.5 s.

### Growth and a lost node (1e1b3a5)

With 3.2 GiB of files and both loads running, three nodes joined six. After 33 s, `nereid status --json` showed every node within 4% of the mean in bytes and 5% in leaders. The placement coordinator was then destroyed. Its 1.7 GiB were rebuilt within 75 s, of which 60 s are the repair delay, and the other eight stayed within 11% and 5%. None of the 509,153 and 50,880 calls of the two loads failed or broke a promise, and fsck was clean.

643 calls took over 2 s, and the longest 6.5 s, also before the growth. Most of the logged ones were `mkdir` and `open`. The mounts logged only three slow requests, of at most 1.23 s, two of them at the node's loss. The rest was probably the wait for the kernel's lock on a shared parent directory. These machines therefore neither confirm nor refute the limit of 2 s.

Two bugs appeared:

1. **A growth stopped if the coordinator restarted during it.** Only its memory recorded the growth, and its successor saw no node under half of the mean replica count, so it took the deficit for noise. On one machine with 3.0 GiB, `cluster add-node` three times, and `kill-node` and `start-node` of the lowest ID at that point, the nodes stayed at -47% to +34% in bytes. A node now counts as underfilled below 90% (5745b7d), and the same run ended within 4%. In `TestGrowthContinuesUnderANewCoordinator`, thresholds of 50%, 85% and 90% leave at worst 46%, 21.5% and 5%. Treating every start of a coordinator as a growth was rejected, because each fresh cluster would move replicas for 10 minutes. The cost is that splits can push a node below 90% and so end the tolerance; a fresh cluster with small files, appends and a handoff of 2 GiB still made no move.
2. **`nereid node decommission` did not know a lost node whose repair had ended**, although `status` advises exactly that command, so the warning could not be cleared. Fixed in 072c097.

### Clients and majorities (one machine, shared with other work)

| Check | Revision | Result |
|---|---|---|
| `nereid write` of 4,000 MiB on 6 nodes, killed, or paused for 16 s, just before and 4 ms after the end of its input | e083f1c, 072c097 | Six old and two new, none mixed. A write that was resumed either committed, or failed with EIO and changed nothing; one was ended by a stray SIGHUP. The longest concurrent read took 0.14 s. The space returned within 24 s of the unlink. |
| The same, killed after 1 GiB and paused after 2 GiB; a mount killed after 1 GiB and paused after 2 GiB of a transaction | 1e1b3a5 | Old after each kill; new after each pause, because the commit then succeeded. The longest read took 0.12 s. |
| A write after `cluster isolate-mount` of a reader, 28 times each | 1e1b3a5, 5745b7d | At most 0.54 and 0.60 s; the lease is 0.63 s. No stale read in the 18 trials of each with a reader in a loop. |
| Node 2 down during a write, node 0 restored from an older copy, node 1 down; by renaming the copy, and by overwriting in place | 1e1b3a5, 5745b7d | EIO after 25 s, never the old content. The new content 1.5 to 1.7 s after node 1 returned. |
| Two of three nodes killed, or paused: read, write, stat, create, `mkdir` and listing | 1e1b3a5, 5745b7d | EIO after 25.0 s. The first write after their return took at most 0.55 s. `statfs` still answers, from gossip. |

## Soaks with delegations and coding

Four strict soaks ran at 5bcf665, each on its own machine of 8 cores (`make soak DURATION=… SEED=…`). **All four failed.** No decided history had a violation, and every `fsck` was clean.

| Seed | Minutes | Calls | Availability findings | Longest call after one mount's fault, s | After one node's, s |
|---|---|---|---|---|---|
| 32 | 6 | 421,140 | 4 | 3.4 | 1.8 |
| 34 | 6 | 630,532 | 21 | 3.2 | 1.1 |
| 33 | 20 | 1,220,928 | 30 | 2.9 | 2.3 |
| 35 | 20 | 1,260,695 | 34 | 3.3 | 1.6 |

The slow calls after a mount's fault probably [wait for a dead subscriber twice](page-cache.md#a-new-leader-waits-for-a-dead-subscriber-again). Those after a node's fault were not examined.

Seed 33 also had two safety findings. One history was undecided, and it was not kept. One directory was unusable for three minutes, during most of which seven of eight nodes were down: the commands that should restart them after at most 10 s did so after 160 s. The probable cause is that the soak's child process closes its inherited descriptors at `exec`, and each `close` of a file with an unpublished change waits 25 s for its subscribers (`publishWritebacks`). The mounts logged such requests until a second before the nodes started. It was not reproduced or fixed. Seed 32 healed a partition 49 s late or more.
