# T229: many readers of one file get `EIO`

**Found by** the run with 2,010 mounts, after [a first fix](../design/hot-reads.md). An independent test reproduced it with 1,100 Go clients and six nodes of 0.12 cores: up to 245 clients failed.

**Cause,** as the tester read it. Handshakes took 35 to 55% of the nodes' processor time. Each reader opens several connections to each node, without session resumption, and up to 512 handshakes share the processor. A client closes one after 5 s and repeats it. A wait for a connection is no progress for the read's timeout (`kv/chunkclient/progress.go`).

## A failed attempt

Each row is one run of the tester's script on a busy machine, and includes the rows above it. The first had a much higher load average.

| Change | Failed clients in 70 s | Expired sessions by then | Handshakes | Elections |
|---|---|---|---|---|
| None | 73 | 395 | 33,567 | 384 |
| A node answers one ClientHello at a time, and closes no connection that waits for its turn. A client keeps a handshake for a minute, and opens no further download connection during one. | 863 | 0 | 14,519 | 127 |
| A call that waits for a handshake has progress while another connection to that node receives bytes | 96 | 0 | 19,664 | 106 |

In the last run no read failed, and all 96 errors were of `open`: the client had no established connection to the leader, so nothing told it that the node's queue was advancing. The attempt also weakens the detection of a path that completes dials but drops data, and no test of failures was run on it.

## The fix

Each failed read was traced: its calls, their times and their errors. Each row is one run of the script at a load average of about 200, and includes the rows above it.

| Change | Failed clients in 70 s | Handshakes | Bytes per byte | The wait that gave `EIO` |
|---|---|---|---|---|
| None | 413 | 20,006 | 1.33 | 268 reads and 128 opens. 145 of all errors followed a failed attempt, mostly for lack of a leader. |
| A node computes one handshake for every four processors, in order, and sends each waiting client a byte every 2 s below TLS. That byte is progress for the calls of its connection. | 210 and 60 | 18,811 and 17,675 | 1.24 and 1.87 | Only reads. Their timeout ignored the request connection, on which they ask for keys, and the delay of the range. |
| A read counts both | 1 | 14,682 | 2.06 | A late notice caused a suspicion, which withdrew the fetches from the queue. Others waited for a route, whose request shared no progress. |
| One notice may be missing, and a read outlasts a suspicion. Any long handshake of a client restarts the timeouts of all its calls. The recent wait is the estimate for every new connection, so the client opens no optional one, and decodes only if that is faster. | 0 | 12,382 | 1.39 | None |

Two later runs had no error either, with 10,827 and 11,511 handshakes.

Queued connections do not count among the 512 anonymous ones, because the limit would close them or leave them in the kernel's backlog without a notice. They have a limit of their own, and hold only their ClientHello. A node's timeout of 10 s now applies to each step of a handshake.

**Rejected.** TLS resumption does not help a client's first connection to a node, and these were most of them.

**Cost.** The failure of a node is noticed up to 4 s later on a connection that waits in its queue. The notice is not authenticated, so whoever can write to that connection can keep its client's calls waiting. A call to an unavailable range fails only 25 s after its client's last long handshake.

**What remains.** The reads are slow: about 110 of 4,400 ended within the 70 s, beside 300 elections. A goroutine dump showed 5,000 heartbeats and keepalives of sessions in progress. No session expired while the nodes were limited. 37 did afterwards, when the one process of all clients lacked processor time. The fix has not run on separate machines.

**Tests.** `rpc/handshake_queue_test.go`, and `hot_file_reads_fail.py`.
