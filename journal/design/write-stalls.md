# Stalls of over 2 s in the soak

**Problem.** The one-hour soak on machines with 8 cores (7 nodes, 4 mounts and the checker, with a run queue of
50 to 65) found calls of 2.0 to 3.7 s during a single node's fault, and some with no fault.

**Wrong guess.** A multi-range transaction passes through several nodes, so their failure timeouts might add up.
In virtual time, 12 seeds with an isolated node gave 1.01 to 1.30 s: heartbeats already make every node notice
at once. With a log of slow requests on a real cluster, no request took over 1.1 s during such a fault.

**Cause.** Most findings follow Pebble's "memtable count limit reached" within 2 s. That stall stops every
range of a node. The others are probably a failover of 1.0 to 1.3 s plus a queue behind the kernel's lock on
renames or on a directory, on a saturated machine; that was not shown at first; see below.

**Attempts.** One run each, seed 9, on the same machine. A node logs at most one stall in 10 s.

| Variant | Minutes | Logged stalls | Calls over 2 s |
|---|---|---|---|
| Before | 6.1 | 24 | 0 |
| Snapshots wait while more than one memtable awaits its flush (kept) | 5.6 | 9 | 0 |
| Also: appends of 256 KiB or more of committed entries wait likewise | 4.6 | 7 | 2 |
| Instead of that: stop writes at 7 memtables, not 4 | 4.6 | 5 | 12 |

The last two gained nothing beyond the noise, and were dropped. Every remaining stall that was examined was on
a node that had just returned from a fault, and was catching up from its logs.

## The other causes

A mount and a node now log each request of over 1 s with its slow steps (`internal/base/slowlog`). These runs used a build
that logged from 0.6 s, with every change of a replica's role, and a soak that logged calls from 1.1 or 1.3 s.
All ran on virtual machines with 8 saturated cores. Each figure is from one run.

| Cause | Evidence | Change |
|---|---|---|
| The failover itself | 0.95 to 1.12 s for the requests to one range | Support lasts 0.7 s, with a heartbeat every 100 ms (d225188): 0.70 to 0.85 s in virtual time. Read leases shrink from 0.5–0.9 s to 0.43–0.63 s, and heartbeats double. With 0.6 s, no support between healthy nodes lapsed in 50 faults. RPC needs 0.6 s to detect silence, so less gains nothing. |
| A second's delay before an election | Both survivors forgot their leader, and one campaigned exactly 1 s later. They had been paused earlier, and so had measured a sync of 0.6 s. | A sync is timed in ticks of the process, and a heartbeat with an old echo gives no clock offset. A node that avoids leadership waits 150 ms for each fit voter, not 1 s. |
| Starved lock waiters | One prepare met a new shared lock for 2.4 s, once a commit took 50 to 100 ms. Prepares yielded for 20 ms, and never to a waiter with locks. | A younger prepare yields until the waiter has finished (9d1796c). In `TestStreamOfSharedLocksStarvesNoWriter` the write never committed before, and takes at most 0.53 s now. Most of those locks were pins, which no longer take any. |
| The queue behind the kernel's lock on the root directory | `mkdir` took 2.7 s with no fault, while no request of a mount took 0.7 s. | A refused `rmdir`, which `os.RemoveAll` always tries first, held that lock for four commits. It now only reads (26ae65a). Its own gain was not measured. |
| Memtable stalls | Rounds of 1.3 to 1.8 s on a node that had just returned | Large writes are paced by the flushes (ab6568a). |

**Wrong guesses.** Retry backoff, lease recall and payload pulls were in none of the slow calls that were examined. A leadership
transfer to a node that has just failed holds proposals for about as long as the failover, in parallel with it.

| Build | Seeds | Minutes | Calls over 1.1 s | Over 2 s | Longest |
|---|---|---|---|---|---|
| Before (2d8ef58) | 7, 8 | 10, 10 | not logged | 3, 0 | 2.18 s |
| Shorter failover, no delay after a pause | 7, 8 | 17, 17 | 19, 165 | 0, 13 | 2.74 s |
| Also fewer moves, and concurrent pins | 19 | 15 | 48 | 0 | 1.88 s |
| Also the order of waiters | 7, 8 | 12, 12 | 0, 0 | 0 | |
| Also paced writes, before their commit | 7, 8 | 12, 12 | 17, 1 | 0 | 1.62 s |
| Paced writes as committed | 9, 19 | 12, 15 | 0, 6 | 0 | 1.30 s |
| Also the cheaper `rmdir` | 7, 8 | 15, 14 | 0, 16 | 0 | 1.55 s |

The machines differ and drift, so the counts of one row say little about one change. Most of these runs were stopped before their final checks.
The last two passed them, with 1.2 million calls and over 3,000 moves each, and ended with 147 and 130 MiB on 7 nodes.

## After a node returns

In a soak of an hour on f7be47e, one rename took 2.048 s. It began 0.1 s after a paused node had resumed, and no request took 1 s.
That call was not reproduced. With 8 cores, no request took 0.25 s after a resume, restart or heal in two runs of 2.5 minutes, so the
runs below were confined to 5 cores. They had only single-node faults, more of them pauses, and sampled where each slow call waited in the kernel.

The most similar call took 1.2 s, all of it behind the kernel's rename lock. The lock's holder took 0.9 s for a failed commit and six reads,
two of which took 0.24 s while other requests to their range waited for locks. Commits took 0.15 to 0.2 s on several nodes then.

| Cause | Evidence | Change |
|---|---|---|
| A refused `rmdir` still committed | Without a lease it guessed "empty", and held the parent's lock for 0.1 to 0.3 s. | It reads the stat key. An `rmdir` without a lease on that key costs one more read. |
| A transfer of leadership to a node that had failed | Requests stalled until 1.4 s after the fault. In virtual time a write waited 0.68 s, after the target's support had lapsed. So this hold is not parallel to the failover, as was assumed above. | The transfer ends with the target's support. |
| Reads at a follower that is catching up | It refused them after 0.25 to 0.35 s. | A client reads from the leader until 5 s after it last found the follower unreachable. |
| Leadership for a node that is catching up | Transfers began 0.3 s after its return. Its syncs and rounds took 0.1 to 0.3 s for 1 to 2 s. | A transfer for placement waits until 3 s after the return. |
| CPU starvation | Each process has an equal share of the machine. Runnable goroutines waited 50 to 170 ms, most of all during catch-up and bursts of moves. | None |
| The soak's own process | It collects garbage several times a second. A trace shows a call of 0.43 s whose system call took 0.15 s. One call spent at least 0.6 of its 1.0 s outside the filesystem. These builds of the soak had tracing and sampling on. | None |

All four changes together, with seed 22 and 50 faults in 6 minutes. Each row is one run, and machine B ran "after" first.

| Machine | Build | Requests over 0.25 s, within 3 s of a return | Requests over 1 s | Calls over 0.9 s | Over 1.1 s | Longest |
|---|---|---|---|---|---|---|
| A | Before (b16c174) | 123 | 2 | 78 | 8 | 1.54 s |
| A | After | 128 | 13 | 92 | 15 | 1.35 s |
| B | Before | 198 | 5 | 116 | 13 | 1.66 s |
| B | After | 135 | 1 | 52 | 1 | 1.14 s |

These runs do not establish a gain: the second run was the worse one by most counts on both machines. Each change has a test in virtual time that fails without it.

**Wrong guesses.** Leadership on the returned node is not the main cause: requests in the first second stayed slow without it. Slow rounds have no
single blocker: their stacks were spread over five unrelated locks, and none was in the range deletions of a move.

## Space and memory

After everything was deleted, a node held its ballast of 16 MiB, 15 MiB of spare log segments and 70 kB of tables. An idle node now
deletes the spares. A run of 4 minutes went from 90 MiB on 5 nodes to 138 MiB on 7, or from 18 to 19.7 MiB a node. The soak allowed
64 MiB more for each node and stopped waiting there, which explains most of the earlier figures. It now allows 8.

The live heap after 9 minutes was 24 MB in a mount and 30 MB in a node. A node's resident memory swings between 110 and 260 MiB with
its collector, and one run of 12 minutes failed on that (146 to 214 MiB). The arena of large buffers only grew, and now shrinks after 10 to 20 s.

| Threads on one mount, 6 s | Peak MiB before | After |
|---|---|---|
| 100 readers of 4 MiB | 228 | 156 |
| 128 writers of 4 MiB | 288 | 216 |
| 200 writers of 1 MiB | 333 | 169 |
| 1,000 writers of 128 KiB | 390 | 197 |
| 208 mixed readers and writers | 435 | 249 |

A limit on the FUSE workers was rejected by reasoning: requests would wait in the kernel without a timeout, and behind any range that is
unavailable. Their pages are bounded instead, and a waiting write is read again from its caller.

## A slow or full disk

With one of six nodes limited to 40 MiB/s, a write took 4.05 s. Its busy peers had syncs of 0.2 s, so the node counted as slow only at 1.6 s.
From 0.6 s on, three times the peers' latency now suffices. The longest call of the next run took 0.91 s.

Sixteen writers of 30 kB files filled one ext4 filesystem of 256 MiB among three nodes. They overran its reserve of 29 MiB before the leaders
knew, and its engine could then neither flush nor delete, for good. Refusing only committed entries changed nothing. A follower now refuses any large
entry that would use the last half of its reserve, unless the entry stays uncommitted for 0.5 s (`replication/space.go`). The longest call
then took 0.66 s, and a write of 16 MiB succeeded 4.5 s after the deletion.

## No space at all

An earlier run had left an engine stuck, and a create had failed with EIO although two nodes were healthy. The runs below used three nodes,
with 256 MiB of tmpfs under some of them. Each figure is from one run on a loaded machine.

**Wrong guesses.** Neither 32 writers of 30 kB files nor one foreign file that filled the disk reproduced it: the ballast sufficed.
It took a program that keeps taking every freed byte of one node, beside 32 threads that rename.

| Build | Renames with EIO after 25 s | Later deletions with EIO |
|---|---|---|
| Before | 13 | 13 |
| A node whose engine waits for space stops its heartbeats | 1 | 0 |
| It also drops its connections (kept) | 0 | 0 |

The stall detector timed only the syncs of the log writer. A worker that waits inside a commit holds its replica's lock, so it cannot transfer the
leadership, and the node's heartbeats kept the followers bound. Without heartbeats a new leader is elected, but a request that is already at the old one
waits for good, because that node still answers pings. Cancelling such requests is not enough, since readers wait for a mutex.

Two more changes keep a node from getting there by its own writes. Each has a test that fails without it. With 600 writers of 100 kB files on two small
followers the cluster recovered both with and without them, and a disk still touched zero with them, so no gain was measured.

- A full follower tells its leader. If no quorum has space, the leader yields, and its full successor drops the refused entries. The followers used to accept them after 0.5 s.
- A flush, or a compaction of deletions, that gets ENOSPC releases the ballast. Only the log could, although only they free space.

## One hour

`make soak DURATION=1h` on f7be47e, each seed on its own saturated machine with 8 cores. **Both runs failed**, with no violation of a promise and with clean fscks.

| Seed | Calls | Faults | Splits / moves | Calls over 2 s | Longest | MiB of a node, early / late | Disk MiB, 5 nodes at the start / at the end |
|---|---|---|---|---|---|---|---|
| 21 | 4.6 million | 448 | 908 / 17,986 | **2** | 2.06 s | **190 / 285** | 90 / 180 |
| 22 | 4.9 million | 445 | 957 / 20,273 | 0 | 1.36 s | **192 / 299** | 90 / 176 |

Both slow calls, a `rename` and a `mkdir`, fell in the pause of one node. The space was within the soak's limit for the grown cluster after 18 and 16 s.
Heap profiles of the measured nodes were taken in the last minutes, after the memory had grown.

The memory grew steadily. Pooled buffers were the first guess, but 42 and 46 MiB of buffers survived four forced collections. That is the size of the
cache of small reads, which a node's maintenance filled slowly when it merged fragments, and which the collector's headroom triples.
Maintenance now has no cache (a106013). After 18 minutes the measured node held 4 and 2 MB of buffers, against 19 and 20 MB without that change.

These later runs all passed, with seeds 21 and 22, each on its own machine:

| Build | Minutes | Million calls | Longest call while one node failed, s | MiB of a node, early / late |
|---|---|---|---|---|
| b16c174 | 30 | 2.9, 2.5 | 0.93, 1.34 | 164 / 228, 160 / 213 |
| b044d96, with the fixes for returning nodes | 20 | 1.8, 1.7 | 1.21, 1.40 | 153 / 203, 172 / 210 |
| a106013, also without the cache | 20 | 1.2, 1.6 | 1.45, 1.77 | 150 / 155, 162 / 158 |

## Open

- No run of an hour has passed. None has run since the fixes for returning nodes and for the memory.
- A call that waits for a directory's lock in the kernel adds its queue to a failover, or to a timeout: one `mkdir` took 50 s in an outage ([faults.md](faults.md)).
- Catch-up from the log is not paced by CPU time, and moves for balance continue meanwhile.
- The planner limits copies by count. Only the receiver limits their bytes, to a fixed 256 MiB/s.
