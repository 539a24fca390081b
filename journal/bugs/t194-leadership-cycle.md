# T194: drained voters transferred leadership in a cycle

**Found by** an independent check of a test. `TestRetiredStoresOutlastSuccessorsWithoutAMajority` had a network delay of 1 ms, without which virtual time stopped. Its comment blamed messages between two histories.

**Symptom.** Without the delay, a trace showed over 350 elections in each range in one instant, all within one history. Its three nodes had learned together that they were decommissioned. The delay therefore hid a busy loop of the product, which real time ends at the next heartbeats.

**Cause.** Only the periodic heartbeat said that a node avoids leadership. Until then, each voter transferred it to another that avoided it too.

**Fix.** A node that wins an election while it avoids leadership sends a heartbeat to the members at once.

**Cost.** One heartbeat for each member in such an election. Not measured.

**Tests.** `TestVotersThatAreDrainedTogetherStopTransferringLeadership` in `internal/kv/replication`, and the test above, which no longer has the delay. Both fail without the fix.
