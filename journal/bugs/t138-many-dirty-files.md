# T138: a cut-off mount with hundreds of dirty files shows stale pages

**Fixed** by the [mapping inode](../design/mapping-inode.md) and the [expiry margin](../design/expiry-margin.md). The rest describes the design before them.

**Found by** an independent test of the mount. With four dirty pages in each of 400 files, on four shared cores, 155 to 261 mappings were stale for up to 0.6 s after remote writes had returned. Before the fix of T89 it was 0 to 71, for up to 0.08 s.

**Cause.** The expiries of all files take longer than the writers wait. T89's fix polls each blocked invalidation and starts a second one, which took the processors from the files that had not had their first. A build without it showed none in three outages.

**Fix.** The second invalidation queues behind those files. In six outages, 0 to 23 mappings were then stale, for up to 0.12 s, against 8 to 263 in six without it. No test forces that order.

**What remains.** The work grows with the number of dirty files, and the wait of the writers does not. The script `many_dirty_files_stay_stale` is the expected failure.
