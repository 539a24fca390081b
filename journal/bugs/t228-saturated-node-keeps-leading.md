# T228: a node with a saturated processor keeps its leadership

**Open.** Found by the [run with 2,010 mounts](../design/handoff-on-separate-machines.md#the-third-answer). An independent test got the same symptoms from nine nodes, of which one had 0.13 cores: 4,200 calls/s and calls of up to 20 s, against 7,600 and 2.9 s with that node drained. `nereid_saturated` was 0 in all 48 samples. It did not reproduce the size of the collapse, which may have further causes.

**Cause,** as the tester read it. The only sensor for the processor is how late one sleeping goroutine wakes (`net/flowcontrol/receiver.go`). That stays below its threshold while requests wait for seconds, probably because Go runs a goroutine that a timer wakes ahead of the run queue. Placement therefore never relieves the node, and gives back the ranges that it loses by missed heartbeats.

**No fix has been tried.** Candidates: measure the wait of runnable goroutines (`/sched/latencies:seconds`), or that of the requests.

**Expected failure.** `slow_node_keeps_leadership.py`. Its original showed the bug beside a load average of 100 or more; this port has not been run.
