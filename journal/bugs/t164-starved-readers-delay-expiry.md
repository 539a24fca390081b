# T164: jobs that waited for a processor kept an old size in use

**Found by** an independent test of the mount. Eight jobs had read the last page of a mapping, and then computed on one busy core. Their mount was cut off. After a remote append had returned, `sendfile` found no new bytes in 8 of 8 rounds. Without a fault, the append took 1.2 to 3.0 s.

**Cause.** Before the size rises, the mount waits until each thread that has read the last page has run, because it could be [within a splice](k14-presumed-sizes.md). It watched one thread after another, for up to 1 s each. So did an expiry, which has 70 ms.

**Fix** (`pagecache.go`, `expiry.go`). All threads are watched at once, under one timeout. In an expiry, that 1 s counts from the last page read, and at least 10 ms are left. The script then found the bytes in 4 of 4 rounds, and the append without a fault took 0.54 to 0.58 s.

**Cost.** A splice of a long-cached page that is descheduled within those few instructions is covered for only 10 ms of an expiry. A thread that had not read that page itself never was.

**What remains.** A writer still waits up to 1 s for such jobs. A subscription that is under a second old can expire within 1 s of a page read, and its size then stays for the rest of that second. A shorter wait would risk zeros: the end of a read wakes the invalidation, which can preempt that very splice.

**Tests.** Those in `progress_test.go`, and the script `starved_readers_delay_expiry`.
