# K30: the memory of blocked reads had no bound

**Found by** a review, after a test process had reached 5.8 GB.

**Cause.** The gate for large reads opens when none has ended for a second, so that an unavailable range delays no others. Every waiting read then filled part of its reply, and all fetched their bytes at once when the range returned.

**Fix** (`stalledread.go`). A read that passes the open gate first reads one byte of each MiB of its call. It waits for an unavailable range there, with no buffer. It then takes its memory from a second budget of 80 MiB, which never opens. Large replies therefore total at most 128 MiB. A gate that stays closed would have stalled healthy reads for 25 s.

**Cost.** Two more round trips for a read of up to 1 MiB while the gate is open. If 80 MiB of reads block after their probes have succeeded, further large reads wait for them.

**Tests.** `TestBlockedReadTakesNoMemoryBeyondItsBudget`, `TestLargeReadsInProgressAreBounded`. A first test with 240 blocked readers showed 238 MiB of replies without the fix and passed with it, but its retries took too long under the race detector.
