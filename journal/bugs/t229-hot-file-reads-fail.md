# T229: many readers of one file get `EIO`

**Open.** Found by the run with 2,010 mounts, after [a first fix](../design/hot-reads.md). An independent test reproduced it with 1,100 Go clients and six nodes of 0.12 cores: up to 245 clients failed.

**Cause,** as the tester read it. Handshakes took 35 to 55% of the nodes' processor time. Each reader opens several connections to each node, without session resumption, and up to 512 handshakes share the processor. A client closes one after 5 s and repeats it. A wait for a connection is no progress for the read's timeout (`kv/chunkclient/progress.go`).

**No fix has been tried.** Candidates: run few handshakes at once and in order, count that wait as progress, and resume TLS sessions.

**Expected failure.** `hot_file_reads_fail.py`.
