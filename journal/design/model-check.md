# Model check of the commit protocols

**Problem.** The commit protocols must survive any message arriving late, twice or after cleanup. A
simulation samples such orders; a model check covers all of them for a small configuration.

**What is modelled** (`internal/verify/modelcheck/testdata`). `commit.pml` has one request, two attempts, two
participants, five prepare deliveries, a split on each side, collection, and settling by waiters and by the
client. `chunk.pml` has one large write with two intents, four staging deliveries, a split, and the resolve,
settle and collect steps working from stale rows. A sent message is a flag that stays set, so it can be
delivered any number of times. Raft is not modelled: each step is one applied log entry.

**Result.** No violation in 11.3 million and 1.0 million states (`go test -v ./internal/verify/modelcheck`).

**A vacuous pass, caught.** Each model has switches that remove one mechanism, 15 in all, and the test requires
a counterexample for each. The first `commit.pml` passed with 2.8 million states, and so did its
`WITHOUT_DURABLE_ABORT` variant, with exactly the same count. In Promela an `else` at the start of a nested
selection binds to the outer one, so the abort branch was never enabled. Without the switches the model would
have "verified" a protocol that never aborts.
