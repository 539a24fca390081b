# The cached size without inflation

**Problem.** A cut-off mount raised each cached size to 2^62, so that splices would send a request. Programs saw that size (T25, K21), and lowering it again raced with page reads (T82). The mount also presumed after a delay that the kernel had applied a reply (K14), and waited 0.25 s for the inode lock in ordinary workloads (G10).

**Decision.** An expiry closes the [read gate](read-gate.md) and leaves the size alone. With [no dirty pages](mapping-inode.md) on the main inode, any page can be dropped at any time. `mount/sizecache` keeps a lower and an upper bound of the cached size. A reply counts as applied only by evidence: the next request of its thread, a later holder of the inode lock, or the cached size itself. Replies to a program's `stat` or lookup never change the size, so only four kinds of replies and the mount's own steps do.

**What remains.**

- An append that began before a remote truncation raises the cached size beyond the end of the file. The kernel first waits for the pages at the append's outdated offset. If a splice is reading the last page and that is one of them, no reply is safe: after a short one, the raise can precede the splice's look at the size. The mount fails that read with `EINTR` (N36). It takes a splice that passed the gate before the truncation returned, or an append with `RWF_APPEND`.
- `copy_file_range` shortens its length to the cached size before the gate. The gate can only fail a call that may have been reduced to 0 bytes.

**Outdated writes (N36).** A refresh waited only for writes that had got their reply, and for at most 0.2 s. So a splice that began after the truncation had returned could still meet an append with the old offset. A refresh that finds a shorter file now takes the inode lock if the node has an `O_APPEND` handle. If that takes 0.2 s, it closes the gate, where a splice holds no page and can wait for any write. Such a node also subscribes to every change, and not only to growth.

| Measurement, on a loaded machine | Before | After |
|---|---|---|
| Failed runs of `TestCopyOfChangingFileHasNoUnwrittenBytes` without its retry, 6 at a time on 4 cores | 5 of 12 | 0 of 30 |
| Failed splices of two continuous readers beside 6-byte appends and 142 truncations (one run) | 40 of 4,443 | 28 of 5,368 |
| The same with 9,000-byte appends and over 300 truncations | 1 of 15,126 | 0 of 15,767 |

No copy had zeros, and the longest splice took 1.05 s. The cycle thus remains for a splice that overlaps the truncation. These options do not end it safely:

| Option | Verdict |
|---|---|
| Close the gate around the outdated append | Tried. It did not lower the rate, because the splices had already passed. |
| Reply with the short page after a timeout, as c351041 did | The unlock of that page wakes the append, whose raise races with the splice's read of the size. That replaces an error by [zeros](splice-of-growing-file.md). |
| Store the last page before the append's reply, so that no read locks it | Not built. The kernel then drops it and raises the size without a pause, which widens the same race. |
| Make the kernel restart the call | `fuse_dev_do_write` refuses `ERESTARTSYS`. |
| A separate node for every appender | Not built. inotify watchers would miss the appends, and `O_RDWR` writers would remain. |
