# T440: a lease proxy acknowledged a recall before its clients had

**Found by** an independent test, by reading the code. 127 faults with 35 mounts did not show it.

**Cause.** A proxy remembered the keys that it had granted under the lease on their prefix in that prefix's entry, which the first recall removed. A late recall of a former leader could thereby take the keys of a newer lease. The current leader's recall then found none, and was acknowledged at once. Its write could return while a client still used the old entry of the directory.

**Fix** (`leaseproxy/prefix.go`). Only the end of its grant removes such a key, so every recall waits for it.

**Test.** `TestOverlappingRecallsOfAPrefixBothWaitForItsDependents`. Without the fix, the second recall returned 1 s before the client's lease ended.

**Cost.** A second recall within one lease also visits the keys of the first.
