# T229: many readers of one file get `EIO`

**Open.** Found by the run with 2,010 mounts, after [a first fix](../design/hot-reads.md). An independent test reproduced it with 1,100 Go clients and six nodes of 0.12 cores: up to 245 clients failed.

**Cause,** as the tester read it. Handshakes took 35 to 55% of the nodes' processor time. Each reader opens several connections to each node, without session resumption, and up to 512 handshakes share the processor. A client closes one after 5 s and repeats it. A wait for a connection is no progress for the read's timeout (`kv/chunkclient/progress.go`).

**One attempt has failed, and was not kept.** Each row is one run of the tester's script on a busy machine, and includes the rows above it. The first had a much higher load average.

| Change | Failed clients in 70 s | Expired sessions by then | Handshakes | Elections |
|---|---|---|---|---|
| None | 73 | 395 | 33,567 | 384 |
| A node answers one ClientHello at a time, and closes no connection that waits for its turn. A client keeps a handshake for a minute, and opens no further download connection during one. | 863 | 0 | 14,519 | 127 |
| A call that waits for a handshake has progress while another connection to that node receives bytes | 96 | 0 | 19,664 | 106 |

In the last run no read failed, and all 96 errors were of `open`: the client had no established connection to the leader, so nothing told it that the node's queue was advancing. The attempt also weakens the detection of a path that completes dials but drops data, and no test of failures was run on it.

**Left to try.** The node could report its queue before the handshake, or the client could learn of it from another node. TLS sessions could be resumed. A node's own reconnections should not wait behind those of clients.

**Expected failure.** `hot_file_reads_fail.py`.
