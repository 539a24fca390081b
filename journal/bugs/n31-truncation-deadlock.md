# N31 and N36: a truncation deadlocked with a dirty page, or failed a page read

**Fixed** by the [mapping inode](../design/mapping-inode.md). The rest describes the design before it.

**Found by** an independent test of the mount and by real programs (N31), and in a recorded history (N36).

**Cause.** From before its request until its reply, `fuse_do_setattr` holds back the inode's writebacks and makes the kernel discard every other size.

1. The truncation chose to drop the pages, and a descriptor that was opened during its commit dirtied one.
2. Its reply waited for a change of the cached size, which waited for a dirty page.
3. It waited for a page read, which waited for the kernel to take a lower size, and failed after 1 s (N36).

**Fix** (`truncation.go`). No truncation waits for a refresh or a page read of its own node, and it waits for a change of the size only with a timeout. The kernel drops the pages after the reply. A page read beyond the new end waits for that reply. The package's `doc.go` has the order of all waits.

Letting that read end short at once was tried first. It showed zeros beyond the end to buffered reads, which `TestBufferedReadIsOneSnapshot` found.

After another mount's truncation, a local truncation or `fallocate` can still keep the kernel from taking the lower size. After 1 s a page fault then gets the short page. A splice would show its zeros, so its read fails, and the kernel repeats that once.

If two mounts with dirty pages of one file truncate it at once, neither kernel can drop those pages before its own call has returned. One call therefore returned after 2 s, while the other mount's pages were outdated. A mount whose refresh has waited 1.2 s behind its own committed truncation now acknowledges the change by an expiry, which locks those pages behind a [barrier](t82-reconnection-shortens-file.md). Both calls wait in full, and took 1.23 s. The size is inflated meanwhile.

**What remains.** The early return after 2 s is still needed without barriers, above 2,048 dirty pages, and for a file that is open under several names on one mount.

**Tests.** `TestTruncationDoesNotWaitForPageThatBecomesDirtyMeanwhile`, `TestTruncationFailsNoReadOfRemainingBytes`, `TestTruncationExposesNoZerosToSplice`, `TestConcurrentCallsLoseNoBytes`, `TestSimultaneousTruncationsWithDirtyPagesAreVisibleAtOnce`, and the expected failure `TestSimultaneousTruncationsWithoutBarriersAreVisibleAtOnce`.
