# T174: Node.js read wrong bytes and lost writes

**Found by** an independent test of the clients, with Node.js 20.17 and libuv 1.48 on Linux 7.3. `readFile` returned wrong bytes, and two of four writes were lost, without an error.

**Cause.** The mount served the first io_uring call at offset -1, after which the kernel left the position unchanged, and refused only the second. libuv repeats a call that gives `EOPNOTSUPP` with `read` or `write`, at that old position.

| Option | Verdict |
|---|---|
| Move the position through `pidfd_getfd` | Not built. A completed entry that fits by chance would cause a wrong position instead of an error, and a registered file needs no descriptor. |
| Turn off `ASYNC_DIO` | Not built. On 6.12 `fuse_direct_IO` advances no position either way. Linux 7.3 did so after a write that it awaited, so this is left to try there, at a queue depth of 1. |
| Refuse the first call | Chosen. |

**Fix** (`position.go`). Only a write that extends the file is still served once, as is a request that the thread's own splice, `execve` or AIO can explain. An earlier entry with an explicit offset no longer excuses a read.

With 200 concurrent `stat` calls, Node.js still read wrong bytes in 2 of 2 runs, because it had reused each entry. A request at a descriptor's position that no entry explains now fails if its ring has used offset -1, or is polled by the kernel, as libuv's is (`caller/reusedentry.go`).

**What remains.** Reused entries of any other ring. Refusing those would fail every program that reads many files from offset 0. An entry with the same explicit offset excuses a call if it is later, or if the file is registered. See also [T98](t98-hidden-position-use.md).

**Cost.** A program with one call at offset -1 and no fallback now fails. So can an explicit offset that equals the position (T143); `TestRingWriteWithOffsetSucceedsAfterEntryOfClosedFileInOtherRing` is the expected failure. The time was not measured.

An independent test of this fix showed that this regression is wide. With 32 entries and 100 new descriptors, 61 to 68 calls at offset 0 failed, in a polled ring and in a plain one after an append at offset -1. `recordPositionRings` counts appends; omitting them is left to try. The fix stays, because the former bug lost data. That test also noted that three tests of positions would now pass if every write were refused.

**Tests.** `TestRingCallAtFilePositionAdvancesOrFails`, `TestRingReadAtFilePositionIsNotHiddenByCompletedEntry`, `TestRingWriteAtFilePositionIsNotHiddenByReusedEntry`, `TestFirstWriteOfPolledRingIsNotHiddenByReusedEntry`.
