# T80: an AIO write gave ESTALE after another thread's `sendfile`

**Found by** a long run of `TestConcurrentCallsLoseNoBytes`, five times in twelve minutes.

**Cause.** The mount raises the cached size while it holds the inode lock, or serves a request whose caller does. It recognized a splice as such a caller only near the end of the file. Elsewhere the splice waited for the refresh, and that for the lock, until a timeout of 250 ms. The former size was then ambiguous for a second, and an asynchronous write at it was refused.

**Fix.** The first inspection of each write recognizes a splice, and checks that its destination is the file.

**Cost.** One `statx` for each request of a splice.

**Test.** `TestRemoteExtensionDuringSpliceNeedsNoTimeout`.
