# T60: a commit undid a later write through its descriptor

**Found by** an independent test of the mount, also at e840ad4. One thread wrote a byte in a transaction, and again during another thread's `COMMIT`. The file ended with the first value in 91 of 100 runs.

**Cause.** The ioctl removed the transaction from the descriptor before it committed, and holds no inode lock. The second write was an ordinary one, and committed first. A write that arrived just earlier got `EINVAL`.

**Fix.** Each change of the descriptor, and `BEGIN`, waits for the commit. One that finds its transaction ended is served again without it. The commit waits for other mounts' caches only after it has released the waiters, because a waiting truncation holds back the writebacks that such a cache can need.

**Cost.** Those changes wait for one commit.

**Test.** `TestChangeDuringCommitFollowsIt`.
