# One outcome table serves retries, aborts and heartbeats

**Problem.** Three things need a fence at the anchor: a retried request, an aborted attempt at a multi-range
transaction, and a large write whose client has died.

**Choice.** All three are a row `(group, ID) -> outcome`, and one command, `abort`, writes ABORTED if the ID is
undecided. A long write's heartbeat writes IN_PROGRESS into the same row. One floor collects them all.

**A wrong first version.** The floor was to be the leader's wall clock minus a retention time, and a row was
deleted once its ID was below it. Two counterexamples came up on paper:

- A clock that jumps forward deletes an outcome just after it was written, while the client still retries.
- The client cannot tell "my ID was stale, nothing happened" from "it happened and was forgotten". After a
  clock jump every first request would have to fail with an unknown outcome.

**Fix.** The floor is the range's own timestamp as it was 40 s earlier on the leader's monotonic clock, and a
row is deleted only when both its ID and its decision are below the floor. An outcome then lasts 40 s whatever
the clock offsets are. A client that gets EXPIRED within 30 s of first sending a request knows that no attempt
applied, and retries with a new ID. This relies on clock rates only.

**Commit records** are deleted as soon as the participants are resolved, not at the floor. The attempt then
looks aborted, which is right for the only lock that can still appear: a duplicate prepare.
