# T453: a stalled disk kept a busy node's leadership for 10 s

Found by an independent test of the core, as calls of 8 to 11 s while one of three block devices answered nothing.

**Cause.** A node gives up its leadership if its syncs are slow, apart from queueing. All time counted as queueing in which its processor was busy or it served 20 MiB/s, which continues while the disk is stalled. Only the stall timeout of 10 s then ended the wait.

**Fix.** Load explains at most 1 s of one sync. The rest must still be far above the syncs of most peers, so general overload moves no leadership.

**Result.** With the node on one core beside six busy loops, and a stall of 9 s, the longest call took 6.6, 1.3 and 6.3 s before, and 1.0, 0.9 and 0.6 s after, in alternating runs.

**Test.** `TestLoadDoesNotHideAStalledDisk`.
