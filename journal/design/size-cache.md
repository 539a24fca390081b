# The cached size without inflation

**Problem.** A cut-off mount raised each cached size to 2^62, so that splices would send a request. Programs saw that size (T25, K21), and lowering it again raced with page reads (T82). The mount also presumed after a delay that the kernel had applied a reply (K14), and waited 0.25 s for the inode lock in ordinary workloads (G10).

**Decision.** An expiry closes the [read gate](read-gate.md) and leaves the size alone. With [no dirty pages](mapping-inode.md) on the main inode, any page can be dropped at any time. `mount/sizecache` keeps a lower and an upper bound of the cached size. A reply counts as applied only by evidence: the next request of its thread, a later holder of the inode lock, or the cached size itself. Replies to a program's `stat` or lookup never change the size, so only four kinds of replies and the mount's own steps do.

**What remains.**

- An append that began before a remote truncation raises the cached size beyond the end of the file. The kernel first waits for the pages at the append's outdated offset. If a splice is reading the last page and that is one of them, no reply is safe: after a short one, the raise can precede the splice's look at the size. The mount fails that read with `EINTR` (N36). `TestCopyOfChangingFileHasNoUnwrittenBytes` got one in about 1,500 rounds on a loaded machine. Closing the gate around such an append did not lower that rate, because the splices had already passed it, so that was removed.
- `copy_file_range` shortens its length to the cached size before the gate. The gate can only fail a call that may have been reduced to 0 bytes.
