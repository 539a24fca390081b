# T30: one `ftruncate` waited for 30 s

**Found by** an independent test of the fixes, with stores and `ftruncate` loops on two mounts.

**Cause.** After its reply, a truncation waits in the kernel for the page reads in progress, and until then the kernel refuses a lower size. A read that has seen another mount's later truncation needs one. It gave up after 1 s, but each change of the other mount expired the blocked cache, which started the read and its timeout again.

**Fix** (`starvedread.go`). The timeout spans all attempts of the request, if nobody has had the inode lock since the truncation's reply.

My first guess was that consecutive truncations starve the read. Queueing it for the inode lock alone left 31 s.

**Result.** The longest call in two runs of the script took 5.2 and 5.4 s. Crossed truncations still take [2 s each](n31-truncation-deadlock.md).

**Test.** `TestExpiriesDoNotProlongTruncationThatWaitsForPageRead`.
