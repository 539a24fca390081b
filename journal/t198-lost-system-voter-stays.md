# T198: the system range kept a lost voter

**Found by** an independent test of the operator's procedures. One of five nodes was decommissioned, and another was lost. `status` stayed degraded, and one more failure stopped the system range.

**Cause.** The range had four voters where three were expected. The repair could only replace a lost voter, and every live node was a voter already.

**Open.** Removing a lost voter when the range has the expected number of live ones passed the tests and the finder's script, but was too late for an independent test.

**Test.** `TestSystemRangeRemovesLostVotersThatNoNodeCanReplace` in `internal/cluster/placement`, an expected failure.
