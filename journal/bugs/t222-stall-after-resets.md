# T222: calls stall for 21 s after a burst of TCP resets

**Found by** the recorded fault check at 5559eeb. It is a regression: version 3 had no stall in four bursts, and this code stalled in each of three runs, after about every second burst.

**Trigger.** Seven nodes and three mounts run the history check's workloads in a network namespace. For 6 s, nftables resets one side of a connection for 3% of the packets, and the network is then intact for 22 s. Calls stay stalled for 20 to 25 s. A write and a commit gave `EIO` 21 s after the end of the fault. No answer was wrong.

**Suspected cause, not proved.** A [suspicion now closes no connection](../design/failure-detection.md). A half-open connection then waits for the scaled failure timeout at its maximum (`hasTimedOutLocked` in `rpc/liveness.go`), although the peer answers on others. Nodes logged round trips of 7.1 s on loopback, so the time without an answer seems to count as a round trip.

**Open.** No fix was tried, and it has no test in the project.
