# N2: a wrong wall clock stays in the cluster

**Found by** an independent test of clocks and restores. A node whose clock was 9 hours ahead for 3 s froze all modification times in the future, and stopped read-only workers. With the year 2200, every file was unreadable for good.

**Cause.** A node kept the highest wall time that it had ever read, and sent it in every response. Clients echoed it to all ranges. Nodes then compared those timestamps with their wall clocks, or with a constant, and refused them. Times were the timestamps themselves, which cannot fall.

**Fix.**

- A node uses its own clock only within 2 s of the median of itself and its live peers, and otherwise that median (`support.WallClock`). Each reading checks this against the monotonic clock, so a step is never used. With two clocks that disagree, the time continues as it was; after a start, the earlier one counts unless stored timestamps refute it. A node that has heard no peer since its start has no time, unless a range has no other member.
- If timestamps are over 10 s ahead all the same, because most clocks were wrong or an earlier version stored them, the distance becomes the **timestamp offset**. Timestamps continue at the wall time plus the offset, and a file's time is its timestamp less the offset. Commands store it in their range, and heartbeats spread it.

Letting timestamps stand still until the time catches up was rejected: delegated writes estimate them from elapsed time, and nodes could not tell such an estimate from a forged one.

**Cost.** A client whose first node has no replica needs two more round trips for its first change. The offset is a new field of the range's state, stored only when it is not 0.

One simulation seed in 2,374 then saw an `mtime` fall. A node's clock stepped by 28 hours while the last heartbeat of a peer still showed an error of 100 s, so the median of three different clocks was wrong. The agreed time now moves only if most clocks are within 10 s of the median (`TestOnlyAMajorityOfClocksMovesTheAgreedTime`). A first guess, that the check was wrong, was refuted by a review, and the check is unchanged.

Two successive steps of the same size on two nodes still moved it, because the second node's own clock and its last reading of the first formed a majority. A node now keeps, for each clock, the interval in which it certainly had its present origin; the echo in a heartbeat bounds when the peer read it. The time moves only if the intervals of most clocks share an instant (`support/observation.go`). A real correction of most clocks therefore takes about two heartbeats longer. In `TestSuccessiveEqualClockStepsMoveNoTimestamp`, the time moved by 9 hours before.

**What remains.** Times that were stored while most clocks were wrong stay wrong. A cluster in which an earlier version stored a timestamp within 52 days of 2<sup>63</sup> ns serves with times that stand still, and not at all once it overflows.

**Tests.** `TestOneWrongClockMovesNoTimestamp`, `TestTimesAreCorrectAfterAllClocksWereAhead`, `TestClusterWithAStoredExtremeTimestampServes`, `TestFileTimesAreCorrectOnceTheClocksAre`.
