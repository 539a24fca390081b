# The page copies ignored the limit of a control group

**Found by** a tester, as a lead: a mount reached 10 GB.

**Cause.** Their budget was a sixteenth of the machine's memory, which can exceed the limit of a container.

**Fix** (`memorylimit.go`). It is a sixteenth of the lowest limit, as read when the mount starts.

**Test.** `TestMemoryLimitIsTheLowestOfTheControlGroups` checks the reading. No mount was run under a limit.
