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
