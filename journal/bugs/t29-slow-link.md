# T29: a read on a slow link gives EIO

**Found by** an independent test of N45's fix. At 2.5 Mbit/s, a read of 4 MiB failed in two runs of five.

**Cause.** Progress meant a completed transfer. On a slow link every node looked late, so the client abandoned responses in transit and asked up to three times. Those bytes shared the link, and no piece completed within 25 s.

**Fix** (`net/rpc/progress.go`). The monitor of a connection notices a response that arrives over several ticks.

- Its bytes restart the timeout of the reads on that connection. Only the first 16 requests of a read count, so one for an unavailable range still fails.
- Slow responses from two nodes mean that the client's own link is slow, unless a large response has just arrived quickly. It then asks no other node while a response of the first is arriving. One slow node is avoided as before.

**Result.** On real processes at 2.5 Mbit/s, three reads took 15 s, and the link carried 4.5 MiB. One read before took 23 s, with 6.8 MiB. At 600 kbit/s, one took 98 s and succeeded.

**Slow nodes.** An independent test limited one node to 1 Mbit/s, and reads took up to 133 s. The first version lacked the exception for quick responses. A read that turned to other nodes also asked for its keys on a bulk connection, where that request could wait behind the slow node's bytes. It now uses the connection for requests, and avoids the late node. The longest read of three runs with 4+2 then took 2.3 s.

**Cost.** A client that gets no quick response waits for the nodes that are sending.

**Tests.** `TestReadsAvoidTwoNodesWithSlowLinks`, `TestReadOnSlowLinkOutlastsTheTimeoutWithoutDuplicates`, `TestTransfersOnSaturatedLinkOutlastTheTimeout`.
