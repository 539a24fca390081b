# T27: stores to many separate pages on two mounts gave `EIO`

**Found by** an independent test of the fixes. With stores to every second page of 32 MiB on two mounts, `msync`, `fsync` and `close` failed after 25 s, without a fault.

**Causes.**

1. A refresh was one invalidation, which waits for a commit at each dirty page in turn. The programs dirtied the later pages again, and read new ones ahead of it.
2. Each writeback left its own wait for that refresh at the leader. The stacks showed 3,193 of them.
3. Each page took a commit.
4. The wait timed out although the refresh progressed, and that counted as lost stores.

**Fix.**

1. A drop first invalidates the gaps between the blocks that were read, and then those blocks on up to 128 threads (`paralleldrop.go`).
2. A node has one running wait and one queued (`publication.go`).
3. Small writebacks that wait for one of 8 commit slots share a commit (`writeback_batch.go`).
4. The wait starts again while the subscription is current and the file has changed during it.

Concurrent invalidations of 128 long intervals were tried first. They fixed 32 MiB but not 512 MiB, because the last interval followed a program through the rest of the file.

**Cost.** A drop of a file that is open with `O_RDWR` and has pages makes a call for each of up to 128 intervals or for each 128 KiB. Up to 256 more threads.

**Tests.** `TestDropWritesDirtyPagesBackConcurrently`, `TestWritebacksShareOneWaitThatOutlastsASlowRefresh`, `TestSmallConcurrentWriteChangesShareCommits`. The script that showed the bug passes with 32 and with 256 MiB.
