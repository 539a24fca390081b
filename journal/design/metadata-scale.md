# What stopped metadata from scaling

[The first runs](first-scale-runs.md#metadata) has the final figures and the machines. The work went from 4 nodes with 300 mounts to 10 nodes and then 60. Each section is one bottleneck, in the order found. Figures are single runs unless several are listed.

## Pins of one file queued

The first run of 300 appenders gave 11,500 to 15,400 appends/s, and the leader's profile showed prepares and lock waits, which an append never makes. They were the 300 pins of the open log. Each took an exclusive lock on the orphan key across two phases, and each release woke all waiters, which proposed again. In virtual time, 100 clients made 4,942 requests between nodes and had 62 pins after 2.7 s. A shared lock (8787df9) made that 254 requests, with all pins in place. [Pins later left two-phase commit altogether](pins-at-scale.md).

I expected the appends to speed up, and they did not: 15,000/s. The 4-core leader was out of CPU either way.

## Appends of many clients

A client joined only its own appends, so 300 mounts meant 300 commands and 300 extents per round trip. The range's one worker spent 35 µs on each, which alone limits a file to 28,000/s.

The leader now joins the appends that wait into one command and one extent (1aeed61). Each request still gets its own stored outcome. If any of them is already decided, or a condition is false, the command has no effect and each commits alone.

| 300 mounts | Separate | Joined |
|---|---|---|
| Appends/s, three 8-core nodes, alternating | 17,100, 18,700, 16,200 | 20,100, 22,100, 24,000 |
| Appends/s, four 4-core nodes | 15,000, 13,400 | 15,100 |
| The range worker's share of a core, 4-core leader | 53% | 22% |
| A follower's CPU, 4 cores | 77 to 104% | 45 to 63% |

A batch leaves when one of three commands in progress ends. I guessed that this wait was a large part of the 9 ms that an append spent in the leader, and built a variant that sends a batch after a fixed delay. It was not kept:

| | Three commands | 250 µs | 1 ms |
|---|---|---|---|
| Appends/s | 22,500, 25,200, 15,000 | 18,900, 14,200, 23,600 | 19,100, 15,400, 16,100 |

The spread within a column hides any difference. Each run had a new file, and so probably another leader among machines of unequal speed.

**The limit.** A TCP echo took 2.3 ms alone and 4.5 ms from 300 connections. An append is two such trips and a sync of 0.5 ms, so 300 callers are limited to 59,000/s on an idle network, and to 32,000/s at the loaded latency. We reach 17,000 to 20,000. The leader spends about 100 µs of CPU time per append, 40% of it in the RPC layer and its system calls, and the tunnels about as much again.

Relays that join appends on other nodes would take that load off the leader, and were not built. They add a third round trip, which limits 300 callers to 41,000/s even on an idle network.

## One directory

A create or a rename is a lookup and a commit at one leader, at 345 µs of its CPU time: 85 in engine lookups, 85 in the two RPCs, 58 in apply. Leasing a commit's values from the cache of apply (2f95296) removes some of the lookups; its gain was not measured separately. The kernel's lookup of the new name cannot be answered locally, because no lease on a shared directory's names lasts. 20,000 calls/s would be 40,000 requests/s at one machine, where a bare echo reaches 67,000. **The target is missed by half.**

## Every path read the root

A Go client took no leases, so the root's leader served a request for every call: 38,000/s at 35,600 calls/s, while the median node served 1,300. `Config.UsesLeases` gives it the mount's cache. It stays optional, because a command that exits would delay the next writer.

## Leases on each subdirectory

With leases, a top directory with 800 subdirectories was still the hot spot. A client uses a given subdirectory less often than once per lease, so by calculation 36% of the paths missed there. Leases cannot be longer than the leader's own.

Every change of an entry makes a new version of its directory's stat key. A client now keeps subdirectory entries with that version, and one lease on the stat key validates all of them, even across gaps between leases (0473204). A directory that changes is left alone for 5 s, or its writers would have to recall that lease.

| 60 nodes, paced to 110,000 calls/s | A lease per entry, 15 s | One version, three runs of 30 s |
|---|---|---|
| Calls/s | 106,200 | 109,400 to 109,700 |
| Requests/s at the busiest node | 33,100 | 11,100 to 16,500 |
| p50, ms | 43 | 20 to 22 |
| p99, ms | 3,240 | 290 to 1,070 |

The shorter run gives more weight to the cold start, which flatters the last two rows. Renewing all of a directory's leases in one request was rejected by reasoning: it saves requests, but reads and grants as many keys.

## A snapshot serialized busy directories

One run of the mix fell 31 s behind, and its neighbors did not. It had begun a second after `fsck`, and the slow requests ended 56 s later, when a hold expires. There were two defects. `fsck` exited before its release was sent. And under any hold, increment locks were exclusive, because increments can apply out of timestamp order. So the renames out of a busy directory queued like the pins above, during every check of a live cluster.

The order matters only if a snapshot can fall between two increments. A renewal now tells the range the snapshot's timestamp, and locks that are newer coexist again (1e1b3a5). In virtual time, 40 moves out of one directory took 2.0 s before, and take under 0.5 s. On 10 nodes at 10,000 calls/s into 32 directories, with `fsck` in a loop, the p99 of renames went from 405 to 174 ms, and the slowest call from 0.96 to 0.35 s. That load was too light to collapse, and the 60 nodes were not run again.

## Found by reading, or in simulation

| Problem | Change | Effect |
|---|---|---|
| System ranges never split by load, because no boundary between session groups is a locality boundary. | They split at 400 requests/s, and placement balances them as their own space. Otherwise both halves stay on the same nodes. | With 2,000 sessions, one node had all 2,000 requests/s. The busiest now has 1,100, mostly reads of the epoch, and the next 550. |
| Every node received two usage reports a second from every other: 119 kB/s per node at 200 nodes. | The interval grows with the cluster, unless a disk is about to fill. | 30 kB/s at 1,000 nodes. My first constant gave 60.06 kB/s, and failed the test's bound of 60. |
| Each node aimed at 2,000 data replicas, so 1,000 nodes would have had over 660,000 ranges, and 400 MB of routes in each node. | The split size also grows with the cluster's data. | About 107,000 data ranges, by calculation |
| A snapshot of everything visited one range at a time, so beyond about 10,000 ranges its first holds would expire. `fsck` scanned serially into one slice. | Both work on many ranges at once. | 82.9 million inodes in 154 s. The serial version was not measured at this size. |
| The filter of request outcomes held 256 senders, and was never freed. | It holds 4,096, and is dropped at each collection. | Not measured |
| `df` went to a random node, which in a large cluster means a TLS handshake for most calls. | A client keeps one node for a minute. | Not measured |

## Left as it is

- Leaders are balanced by count, so the busiest node served three to five times the median's requests.
- All sessions read one epoch key. A copy in each session group would spread those 1,000 reads a second.
- In 23 minutes on 60 machines there was one campaign without an injected failure, while the files were created. Its machine had about one idle core, and its peers later reported 600 ms without a byte from it.
- In a first series with 10,000 replicas, one idle run of three showed 15% of a core and 232 messages/s. Leaders were probably still being balanced; the second series did not repeat it.
