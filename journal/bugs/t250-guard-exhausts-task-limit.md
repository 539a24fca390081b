# T250: the guard of a stopped mount crashed at a task limit

**Found by** an independent test of the [fix of K15](k15-inactive-mount-keeps-pages.md), which had caused it.

**How it showed.** A mount with `pids.max` = 1024 was stopped with 8 MiB of dirty pages. Its guard exited unnoticed, and after a later SIGKILL a mapping stayed stale.

**Cause.** The guard takes a thread for each dirty page, up to a constant, and the Go runtime exits if it gets none.

**Fix.** Before each drop, the guard counts the threads that its control groups, its user and the machine may still create, and uses about half of them at most. The mount logs an error if its guard ends.

**Cost.** Under such a limit, fewer dirty pages of a stopped mount are blocked: an eighth of the available threads.

**What remains.** Other processes can take the threads between the count and the drop. The guard now answers most writebacks instead, and one that ends is replaced.

**Test.** `TestAvailableThreadsFollowTheTightestLimit` covers only the count. The tester's script showed the crash before the fix, and passed after it.
