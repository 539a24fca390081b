# N26: a committed append returned a short count

**Found by** an independent test of the mount. An outage began after the commit of a 256 MiB append, which returned 16 to 23 MiB. The retry stored the rest twice.

**Cause.** Each later request of the call refreshed the caches again, which needs the cluster. It could also fail on an error in `/proc`, and that of an asynchronous append if the buffer had changed.

**Fix.** The first request commits and refreshes for the whole call. The others only record the size that the kernel will cache, and have no error path. Those of an asynchronous append are recognized by offset and length, and share one result.

**Cost.** None.

**Test.** `TestCommittedAppendSucceedsAfterLaterFailures`.
