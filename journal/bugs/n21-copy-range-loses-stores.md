# N21: `copy_file_range` undid stores to other bytes of a page

**Fixed** by the [mapping inode](../design/mapping-inode.md). The rest describes the design before it.

**Found by** an independent test of the mount. About 3% of the stores were lost.

**Cause.** After a successful reply, `__fuse_copy_file_range` discards every page that the copy touches, dirty or not. Its comment admits the loss.

**Fix** (`copyrange.go`, `deferredcopy.go`). After `EOPNOTSUPP`, the kernel discards nothing and copies with `WRITE` requests. A copy of up to 15 pages with a partial page that can become dirty gets that reply, and commits in its one `WRITE` request, from one snapshot. A longer copy into a file that has pages, or that its caller has mapped for writing, returns a short count: its partial first page, or its whole pages.

**Failed attempts**, each found by an independent test or its script.

| Attempt | Result |
|---|---|
| `EOPNOTSUPP` alone | The call was not atomic. |
| Commit, then `EOPNOTSUPP`, and acknowledge the requests | A pending signal restarted the committed call without end, so such a caller got the ordinary reply and lost stores. After a truncation of the source, 100 of 100 copies returned 0. |
| Commit all in the first `WRITE` request | No store was lost, but a signal or a truncation ended the call early: 77 of 81 and 66 of 100 counts were too low. |

**Regressions** that an independent test of this fix found, each with a test in `deferredcopy_test.go`:

- A copy of whole pages whose source had shrunk got the ordinary reply. The second attempt still lost stores after a signal and for an uninspectable caller, so the copy now sees its count before it commits, and is planned again.
- After 64 restarts by signals, a copy got that reply too. It now fails with `EINVAL` and no effect if a page can be dirty. The kernel sends no `WRITE` request with a pending signal (`splice_from_pipe_next`), and the only other reply discards the page.
- An uninspectable caller got `EOPNOTSUPP` alone, and 72 of 166 copies mixed two versions. Its `WRITE` request is identical to a write of another thread, so the mount can only check it (`uninspectedcopy.go`). The copy gives `EINVAL` and has no effect if its source changes meanwhile. It also did if it [needed several requests](t85-copy-refused-without-mapping.md).
- A later thread with the same ID, or an AIO write of the same thread, had its write served as the copy. The thread must now be blocked in `copy_file_range`, and the request must fit in that call. That left a shorter AIO write, which is now recognized by its lower request ID. A request that has waited for a background slot gets its ID later (`flush_bg_queue`), so with `O_DIRECT` the data is also compared with the source, at the cost of one more read.

**Cost.** Small copies stall for up to 3.7 s while two mounts truncate their source, against 0.27 s before. A long copy into a mapped file takes up to three calls, each of which is atomic. A short one reads its source twice, and a signal can end it with `EINTR` and no effect, as on a local filesystem.

**What remains.** A long copy into a file without pages keeps its full count, because nearly all such files are never mapped. If another process makes the file's first page fault during it, the second attempt applies, and a fault between the reply and the discard can lose its store. Delaying that fault does not help: `truncate_inode_pages_range` waits for the lock of its page, and after the reply either of them can get that first. A build that shortened every such copy into a file that is open with `O_RDWR` passed the expected failure. It was not kept: copies into files that nobody maps would take three commits instead of one, and a program that does not loop would lose their rest.

**An AIO write behind 128 others** at the very offset of its own thread's copy was still taken for it if the source had changed. `fuse_send_write` fills both requests alike, so no reply can be right for both. Such a request now gives `EINVAL` without effect, if it has `O_DIRECT` and its process has mapped an AIO context or a ring. A ring with `IORING_SETUP_NO_MMAP` is not recognized. `TestAsynchronousWriteIsNotReplacedByTheCopyOfAChangedSource` fails without that.

**Tests.** `TestCopyRangeKeepsStoresToItsFirstAndLastPage`, `TestInterruptedCopyKeepsStores`, `TestCopyKeepsTheFirstStoreToAFile`, `TestInterruptedCopyOfWholePagesKeepsStoresBeyondItsShortCount`, `TestAsynchronousWriteOfTheSameThreadIsNotTakenForItsCopy`, `TestCopyFromTruncatedSourceChangesOnlyTheBytesThatItCounts`, and the expected failure `TestLongCopyKeepsTheFirstStoreToAFile`. `TestCopyRangeIntoMappedFileIsAtomic` required one call, and now checks each of the three.
