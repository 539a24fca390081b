# N10: a read-only request panics the leader

**Found by** an independent test of access control. A transaction whose `leased_reads` had a scan with a key limit stopped the leader, and then its successor.

**Cause.** The builder of those results had no context, which it needs to reserve memory for a selection. The client sends no such read, and validation accepted any.

**Fix.** A leased read selects one key, or renews the lease on a prefix. Anything else is refused, because the response of a commit cannot wait for memory. The builder has its context.

**Cost.** None.

**Tests.** `TestLeasedReadWithASelectionIsRefused`, and `FuzzExtremeRequests`, which fills every field of the requests that each role may send.
