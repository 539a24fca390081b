# Read leases

**Problem.** With zero kernel timeouts every path component, `stat` and `read()` was a round trip to a leader.
`ls -l` of 10,000 entries makes about 130,000 FUSE requests.

**Design.** A leader grants a lease on a key with a read, for the rest of its own lease (0.5 to 0.9 s), and
recalls it before a write. The lease on an inode's stat key covers its extent map, and the response carries a
window of up to 64 extents, which for most files is the whole map. Chunk bytes need no lease, because they
are immutable.

Decisions, all by reasoning:

- **Recalls travel in a long poll** from the client. Nodes cannot dial clients, and a poll needs no new RPC
  mechanism. A lost poll costs only time, because the writer falls back to the expiry.
- **A response can be overtaken by its own recall.** The client therefore creates the cache entry before it
  sends the read, a recall deletes the entry, and a response fills only the entry that it was sent for.
- **A writer is not recalled from.** It stops caching the key itself until it knows the outcome. The first
  draft also dropped the writer's grant on the node. That is wrong: a late duplicate of an old write would
  drop a newer grant that the client still uses.
- **A cancelled proposal may still apply**, so the leader waits for the apply without the caller's deadline
  before it grants leases on those keys again.
- **Splits, transfers and membership changes outwait the grants** instead of recalling them. They are rare,
  and ordinary writes continue meanwhile. A leader that steps down withholds its own vote until then too;
  otherwise it and one unbound follower could elect a successor inside the lease.
- **Only mounts use leases.** A command that exits would leave leases that delay the next writer by up to 0.9 s.

## Duration

Six nodes and four mounts on an otherwise idle 32-core machine, three runs each. The leader's grant was capped for the test. The tree has 633 entries, and each reader uses another mount than the writer.

| | No leases | 100 ms | The leader's lease (0.5 to 0.9 s) |
|---|---|---|---|
| First `stat` from another mount, thousands/s (nine runs) | 8 to 9 | 39 to 44 | 36 to 42 |
| `stat` at depth 11, ms | 5.7, 5.1, 5.2 | 0.25, 0.30, 0.28 | 0.21, 0.30, 0.24 |
| `find -size`, s | 0.72, 0.61, 0.62 | 0.22, 0.17, 0.19 | 0.19, 0.23, 0.18 |
| `tar -c`, s | 2.1, 1.8, 1.9 | 0.61, 0.54, 0.68 | 0.58, 0.76, 0.56 |
| `tar -x`, s | 5.3, 4.2, 4.3 | 3.7, 3.4, 3.4 | 3.6, 3.8, 3.4 |
| `git status`, s | 0.20, 0.18, 0.16 | 0.05, 0.05, 0.05 | 0.05, 0.07, 0.05 |
| `rm -r`, s | 2.5, 2.2, 2.2 | 1.8, 1.7, 1.7 | 1.7, 2.0, 1.7 |

Leases gain 3 to 20 times on reads. On loopback, 100 ms is as good as the whole lease, and it would shorten a writer's wait for a dead reader from 0.9 s to 0.1 s. The longer lease stays, by reasoning and not by measurement: a client counts its lease from when it sent the read, so a slow link or a loaded node would use up 100 ms, and `rm -r` needs about 0.5 s to get through one prefetched window. A lease beyond the leader's own was not built, because every failover would have to outwait it.

### At a round trip of 2 ms

The machines are those of [small-write-latency.md](small-write-latency.md#a-round-trip-of-2-ms), and the client capped its leases. The tree has 424 entries. The leader's lease was by then 0.43 to 0.63 s. Three runs each, in rotation:

| | No leases | 25 ms | 100 ms | 250 ms | The leader's lease |
|---|---|---|---|---|---|
| `stat` at depth 10, ms | 31, 38, 34 | 37, 25, 26 | 1.49, 0.97, 0.98 | 0.73, 0.68, 0.74 | 0.58, 0.59, 0.63 |
| `find -size`, s | 4.4, 4.1, 3.6 | 0.97, 0.99, 0.82 | 0.93, 0.83, 0.86 | 0.93, 0.78, 0.81 | 0.78, 0.74, 0.89 |
| `tar -c`, s | 12.1, 12.7, 11.9 | 3.1, 2.7, 2.3 | 2.9, 2.1, 2.2 | 2.7, 2.4, 2.5 | 2.4, 2.1, 2.6 |
| 100 small files, s (one run) | 5.2 | 4.0 | 2.7 | 2.7 | 2.6 |
| A write that waits for a stopped reader, s | | | | | 0.56, 0.54, 0.57 |

This confirms the reasoning. Each component of a path renews its lease in its own round trip, so a lease that is shorter than the walk is worth nothing: ten components take 26 ms. At 100 ms the walk costs 1.7 times as much as at the full lease, and deeper paths or slower links lose more. The price of the full lease is one wait of about 0.55 s per stopped reader, which is below the time of a failover. It stays.

A replica move, split or transfer suspends the leases of its range for up to 0.9 s. That was the largest variation in the `stat` benchmark; see [metadata-paths.md](metadata-paths.md).
