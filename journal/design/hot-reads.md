# Reads that wait for a busy node

**Problem.** On 60 nodes of 2 cores, 2,010 mounts read one file of 32 MiB at once, with no fault. 1,317 got `EIO`, and the cluster delivered 0.3 GB/s for 77 s.

**Cause.** A node admits 128 MiB of unwritten responses, and further reads wait in `rpc.ReserveResponse`. That queue precedes the credits for the disk, so it caused no pressure and reported no progress. A client took the node for stuck, abandoned its read after 0.2 or 1.2 s, and fetched four or five other fragments. Those fetches waited in the same kind of queue until the timeout.

**Decision.** The queue uses the progress frames that lock waits already use (`net/rpc/response_queue.go`). The node sends one when the wait begins, and one each second while it writes successful responses. A reported read restarts its timeout, is not hedged, outlasts a suspicion, and pings as rarely as a request for a credit. It is hedged once the reports have stopped for 2.5 s, or the node reports a stalled disk. Only 16 calls of one read can prolong it, so a read of an unavailable range still fails.

These numbers are from virtual time, with outbound links of 4 MiB/s (`kv/payloadserver/read_overload_test.go`). The parts of the change were not measured separately.

| Case | Before | After |
|---|---|---|
| 192 reads of one fragment at once | 4 errors, 831 fetches | No error, 512 fetches |
| 8 reads behind a full queue, in the two spaces | 32 and 40 requests | 8 requests |

| Rejected by reasoning | Why |
|---|---|
| Add the queue's delay to the node's pressure | The median needs about 1 s and a probe, and a new client decodes after 0.2 s. Fetches do not consult the pressure. |
| Suppress all hedges around a node that has reported any queue | A read that is stuck in that node's disk would wait for its timeout. |
| Report from 32 MiB of unwritten responses | Ten clients would then wait for one degraded link, which they avoid today. |

**Open.**

- The first 128 MiB of a burst, and responses in the kernel's socket buffers, get no report and can still be hedged. They cause the 512 fetches above.
- A node whose link is degraded looks busy once 128 MiB wait for it, and further reads then wait too.
- A hot file is still served by the members of its few ranges.
- The fix has not run on real machines, whose logs also had many suspicions that the reproduction lacks.
- By reading only: `frameWriter.run` may not release a batch if its connection closes during the handoff. That would leak response memory.
