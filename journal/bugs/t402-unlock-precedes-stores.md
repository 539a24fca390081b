# T402: the stores of a killed lock holder overwrote the next holder's write

**Found by** an independent test. A process held a lock and stored to a mapping. Its mount was cut off for 3.5 s, during which it got SIGTERM. The next holder wrote and synced the file, and the dead holder's stores then replaced its bytes. The lock could be on that file or on another.

**Cause.** An expiry answers writebacks before their commits, so the exit did not wait for them. The `close` of a killed process abandoned its wait and still released the locks. The release of another file's lock never waited.

**Fix** (`fs/unlock_barrier.go`). A writeback that is answered before its publication delays every later release of a lock by its mount, because nothing tells which lock guards it. The guard of a stopped mount answers writebacks too, so for a minute after a stop or a missed renewal, a release waits for all writebacks that have arrived. The wait precedes the inode's semaphore, which a commit can need.

**Rejected.** A release in the background, so that the killed process can exit at once. The kernel can give its owner ID to a new process, whose lock the late release would remove.

**Cost.** After an expiry, unlocks wait for unrelated commits of the mount, and a killed holder waits with them, for up to the timeout of a request. A `close` without a lock does not wait.

**What remains.** The end of the session releases a lock without the mount, and fences only the locked file.

**Test.** `TestUnlockFollowsTheStoresThatAnExpiryHasTaken`.
