# T23, K28: in an outage, queued calls failed one after another

**Found by** a fault test (K28) and an independent test of the fixes (T23). Three `mkdir` calls in one directory, or three writes to one file, failed after 25, 50 and 75 s.

**Cause.** The kernel holds the inode lock, or that of a shared file position, during a request. A waiter has sent nothing, so its timeout began when it got the lock. `ftruncate` also waited twice, because the kernel ignores the failure of its read of `security.capability`.

| Option | Verdict |
|---|---|
| Fail at once after another request's timeout | Not built. It fails a call that began a second before the majority returns. |
| Queue the mount's own calls on the lock as time marks | Not built. It takes a thread for each mark and inode, and misses the lock of a file position. |
| Find the waiters in `/proc` | Chosen. |

**Fix** (`queuedcalls.go`). While a request has waited for a second, the mount lists the threads in state `D` each second, with their system calls. If a request has just timed out, the next one of such a thread in the same call gets only the rest of its 25 s. The k-th overdue call on an inode still gets 1/k s, because it may need other ranges. A transfer that progresses is not cut short.

The three `mkdir` calls now end after 28 s, and the writes after 25, 27 and 28 s.

**What remains.** The calls of uninspectable callers still add up. Their requests have thread ID 0, so a call that has waited equals one that has just begun. A `close` that must release locks, or an `fsync` with dirty pages, can take one more timeout.

**Cost.** The scans, which pause for at least four times their duration. They now [begin 2 s later](../design/many-mounts.md) unless a store call keeps failing. The lower throughput of parallel overwrites is the [cost of N30's fix](n30-mmap-during-write.md), and stays.

**Tests.** `TestQueuedCallsFailTogetherInAnOutage`, `TestCallsThatStartLateInAnOutageSucceed`. `TestQueuedCallsOfUninspectableCallersFailTogether` is the expected failure.
