# T162: an append and a page fault blocked each other for many seconds

**Found by** an independent test of the fix of [T90](t90-late-raise-exposes-zeros.md), which caused it. One mount appended to a file and stored to its mapped header, while another truncated it. Appends took up to 13 s.

**Cause.** The renewed wait after a timeout was suspected, but the stalls stayed without it. Stack dumps showed an append that was setting the size from before the next truncation. It waited for a page read, which had seen that truncation and waited for the append's size for 1 s. The append then repeated its `stat` and its drop of the pages, and so the fault.

**Fix.** A page read that has found a later and shorter version cancels that lowering. It waits only for a `stat` that already has its answer.

In two runs of 25 s, the script made about 1,570 appends each, and none took 1.5 s. Six in each took about 1 s: a single timeout, as T90 describes, or behind a notification of the outdated size.

**Cost.** None was measured.

**Test.** `TestPageReadCancelsAnOutdatedLowering`, whose case "before its stat" fails without the fix. `TestCopyOfChangingFileHasNoUnwrittenBytes` passed 48 runs, three at once.
