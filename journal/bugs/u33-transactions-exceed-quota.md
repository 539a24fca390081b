# U33: transactions exceeded a byte quota

Found by an independent test.

**Symptom.** Twelve concurrent `nereid write` jobs stored 144 MiB in a project of 16 MiB, ten of them long after plain writes gave `EDQUOT`. One transaction also appended 9 MiB with 1 MiB available, and `ftruncate` in a transaction raised a size at the limit. A rename ignored the size of its file.

**Cause.** Only the writes of a transaction were checked, each transaction by itself. The design also assumed that a delay of the usage bounds the overshoot. That holds for writes, but a commit or a rename adds any number of bytes at once.

**Fix.** Every call that adds to a project passes `admitGrowth`. A commit does so after its last piece is staged, with the exact growth of its file. From 1 MiB, it and a rename also take their bytes from the project's allowance, which is one counter in the system range. The coordinator keeps that at the limit, less the usage and the reservations of the last 3 s. Only the usage refuses a call. One that fits only without those reservations waits. After 3 s it may overdraw an allowance that is not negative, which stops later calls, and after 8 s any.

A client whose list of full projects is over 3 s old, as after a pause, reads it before it admits a call. A large commit does not depend on that list, and repeats a reservation whose reply came after its expiry.

| Option | Outcome |
|---|---|
| Compare with the stored usage at the commit | An earlier attempt, in which an independent test got past the limit with a paused client. Commits within one round of the coordinator would not see each other either. |
| Wait for the whole allowance, and give `EDQUOT` after 10 s | The first version. An independent test moved small files through a nearly empty project, whose reservations starved a large call (T430). That version also ignored the file that a rename replaces (T431). |
| Make the reservation a condition of the commit | A failed commit ends a staged request, so bytes that are counted twice would be refused for good. |
| Sum all ranges at the commit | One unavailable range would stop every commit. |

**Cost.** A commit that writes at least 1 MiB reads the project of its file. In a project with a limit of bytes it takes two more reads and one commit in the system range, and fails without that range. A rename into a project reads the file's size. If the last 3 s have reserved the free space, both wait up to 8 s, and a rename holds the kernel's rename lock meanwhile. With projects, the first write 3 s into an outage of the system range waits for 1 s.

**Tests.** `TestSimultaneousCommitsAndRenamesStayWithinAQuota`, `TestCommitCountsOnlyTheGrowthOfItsFile`, `TestCommitAtTheLimitRefusesOnlyGrowth`, `TestClientThatMissedItsHeartbeatsObeysTheCurrentQuota`, `TestReservationsOfBytesThatHaveLeftRefuseNoCall`, `TestRenameIntoAProjectNeedsOnlyTheBytesBeyondTheReplacedFile`, `quota_limit_bypassed.py`.
