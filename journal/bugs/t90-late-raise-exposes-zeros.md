# T90: an append after a remote truncation made a splice end in zeros

**Found by** `TestCopyOfChangingFileHasNoUnwrittenBytes`, which failed 13 of 72 runs on an overloaded machine, without any fault.

**Cause.** After the reply to an append, the kernel raises its size to the end of the outdated offset. A lowering waits for that, but gave up in three ways, and the raise then passed a cached last page. Traces showed the first and the second.

1. The kernel drops the written pages before it raises the size. A readahead had them locked, and its read waited for the raise, for 1 s.
2. A refresh delayed the reply (`runDuringRequest`) while it waited for its raise, also for 1 s.
3. A cached size that equalled the expected one counted as proof after 10 ms, although a notification had set it.

**Fix.** An append at an outdated size lowers that before its reply, so no readahead reaches its pages. A refresh waits before it delays replies. An equal size counts only once the caller has left its request and has run. After a timeout, the next lowering waits again.

The test then passed 160 runs. Requests of over 1 s fell from 15 in 24 runs to 9 in 80.

**Cost.** One `stat` for each such append while the file has a reader.

**What remains.** If the outdated offset is in the last page itself, or the size is inflated, the read and the append can still wait for each other for 1 s, and the raise then races with that splice ([K14](k14-presumed-sizes.md)).

**Tests.** `TestAppendAtAnOutdatedSizeLowersItBeforeTheReply` and `TestLateReplyToAWriteUndoesNoLowering`. The second cause has no forced test.
