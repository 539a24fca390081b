# K43: weakened checks

Found by the reviews in [test-changes.md](../design/test-changes.md). The CPU times below are from an overloaded machine.

| Weakening | Now | Evidence |
|---|---|---|
| After any corruption, the quorum check omitted the damaged node and every member that a move had added. | It checks both. Only a part that is marked corrupt is exempt, and a new member's part of that same payload. Some node must then still have that fragment, unless a disk was lost. For such a copy, only the final fsck requires its return. | 290 seeds with corruption and partitions forced pass. With a former member that frees such a fragment, 6 of 20 seeds fail if two nodes are isolated for 25 s. None of 80 with ordinary partitions does, so that patch is not kept. |
| One undecided history in 500 seeds was tolerated. | Any fails its seed. | The longest search in 1,200 seeds took about 3,500 of the 20 million permitted steps. |
| Streams had at most four side calls and no sequential write beside appends, and chunks had 4 offsets instead of 12. | All three have their former width. | The same 1,200 seeds pass. |
| A seed's timeout counts from its last progress, so a busy loop that advances virtual time could pass. | A seed fails after 60 million allocations, which take about a minute of CPU time. | The median is 2 million, and the maximum of those seeds 18 million. A limit on real time would fail on a loaded machine. |
| `TestWriteFormatFixture` required logs and segments on only one node. | It requires them on each. | The generator passes. |

**Still weak:** the soak accepts the false errors of K20, each with its documented cause.

## The search

Porcupine tries every order of overlapping reads, and finds that it has ordered two writes wrongly only at the read that shows them. `simulation/search.go` takes a legal read at once, never removes a tag that a remaining read has returned, and merges states that differ only in unread tags. `TestSearchAgreesWithPorcupine` compares the two on 10,000 legal and illegal histories.

## The missing write delegations

Seeds 1 to 100 had 304 grants at e840ad4, and 97 at 39c4f11. The simulated build had lowered `CostLimit` from 8 MiB to 4 KiB, to get continuations. A continuation is a lock, and a locked inode gets no delegation. With the production limit, 39c4f11 has 308 grants, so the product was not affected. A third of the seeds now have the small limit, which gave 323 grants in 150 seeds.

Fifteen planted bugs were run again. `payload-learner-skipped` passed the 109 seeds that were run; it was formerly caught by 2 of 256. At that rate, 109 seeds miss it 43% of the time. The quorum check caught it in 2 of the next 99 seeds at 48617d3 (171 and 202), so nothing has become weaker. `TestMoveWaitsForBytesAndThenFreesThem` also fails with it. Each other was caught by a seed up to 120: `delegation-omits-pin` by 27, `delegation-checkpoint-not-compared` by 58, and the two of continuations by 3 and 69. Four first seemed to be caught by a seed that [also failed without them](t20-unreferenced-chunks.md).

`TestEveryPlantedBugAppliesAndCompiles` now also compiles each patch.
