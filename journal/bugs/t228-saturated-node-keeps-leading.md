# T228: a node with a saturated processor keeps its leadership

**Found by** the [run with 2,010 mounts](../design/handoff-on-separate-machines.md#the-third-answer). An independent test got the same symptoms from nine nodes, of which one had 0.13 cores: 4,200 calls/s and calls of up to 20 s, against 7,600 and 2.9 s with that node drained. `nereid_saturated` was 0 in all 48 samples. It did not reproduce the size of the collapse, which may have further causes.

**Cause,** as the tester read it. The only sensor for the processor is how late one sleeping goroutine wakes (`net/flowcontrol/receiver.go`). That stays below its threshold while requests wait for seconds, probably because Go runs a goroutine that a timer wakes ahead of the run queue. Placement therefore never relieves the node, and gives back the ranges that it loses by missed heartbeats.

Measured in that node under the load, the timer was typically late by about 10 ms, while a goroutine that yielded or waited for a pipe needed 0.1 to 0.2 s.

**Fix.** The pressure now includes two passes through the run queue (`flowcontrol/receiver.go`). Heartbeats carry the same measurement, and a node avoids leadership as it does for a slow disk (`liveness/slow_processor.go`): once its wait has been 50 ms for 3 s, and eight times that of most peers. That lasts for 5 minutes after the last evidence, and applies to at most a quarter of the nodes.

| `t228_slow_node_keeps_leadership.py`, on a busy machine | Calls/s after 15 s | Ranges that the node leads | Transfers to it | Longest call after 20 s |
|---|---|---|---|---|
| Before | 4,918 | 29, 0, then up to 28 again | 51 | 8.3 s |
| Only the pressure, two runs | 2,692 and 2,407 | 28, then 5 and 4 | 0 | 46 and 34 s |
| The node avoids leadership, from a wait of 0.1 s | 7,865 | 28, and 0 after about 15 s | 0 | 2.0 s |
| From 50 ms | 11,435 | 28, and 0 after about 20 s | 0 | 22 s |
| The samples are weighted by their duration (kept) | 8,705 | 29, and 0 after about 5 s | 0 | 1.4 s |

**What failed.** With only the pressure, placement did relieve the node, but with one call to it for each range. Those calls were suspected or timed out, and the busiest ranges left last. A median of the last 61 samples then needed 15 s, because each slow sample took 0.5 s.

**Cost.** If one range alone saturates its leader, that node gives up all its ranges for 5 minutes, and the next leader is saturated instead.

**What remains.** Calls wait until the ranges have left: up to 6.7 and 12.5 s in two runs. The run with 2,010 mounts on separate machines was not repeated, and its collapse may have further causes.

**Tests.** `replication/slow_processor_test.go`, `TestRunQueueDelayIncludesTheRunnableGoroutines`, and `slow_node_keeps_leadership.py`. The expected failures are `TestSaturatedProcessorCausesNoLongStall` and `TestThirdSaturatedNodeOfNineAvoidsLeadership`.
