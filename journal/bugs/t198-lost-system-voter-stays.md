# T198: the system range kept a lost voter

**Found by** an independent test of the operator's procedures. One of five nodes was decommissioned, and another was lost. `status` stayed degraded, and one more failure stopped the system range.

**Cause.** The range had four voters where three were expected. The repair could only replace a lost voter, and every live node was a voter already.

**Fix.** The system range removes a lost voter if it has the expected number of live ones.

**Cost.** If that node returns, it gets a new copy of the range. Not measured.

**Test.** `TestSystemRangeRemovesLostVotersThatNoNodeCanReplace` in `internal/cluster/placement`.
