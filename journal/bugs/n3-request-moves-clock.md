# N3: one request disables the cluster

**Found by** independent tests of access control and of the cluster. A read without keys at the timestamp 7e18, even from a read-only credential, or a worker's `observed_timestamp` at the limit, made every node refuse every client for good.

**Cause.** A node adopted the timestamps of requests, and the constant limit also applied to the timestamps that the cluster then issued itself. A read's timestamp was checked only for each key.

**Fix.** A request raises a node's clock to at most 5 s above its agreed time ([N2](n2-wrong-clock-stays.md)). Raising the clock does not raise that limit, so small steps do not add up. The limit applies to every role, and to every timestamp that a request can store, the records of delegations included. A timestamp that the node has itself reached is always accepted. Before it refuses one, a node asks a random other node for its clock, because the two may share no range. A read is never refused for its observed timestamp, and never moves the clock by its own.

**Cost.** Any client can keep times up to 5 s ahead. If all clocks are set back by 5 to 10 s, changes can wait for up to that time.

**Tests.** `TestNoRequestMovesTheClockFarAhead`, `FuzzExtremeRequests`.
