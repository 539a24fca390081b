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

## Real processes

300 mounts read one file of 32 MiB from six nodes. Four nodes had outbound links of 40 MiB/s and half a core, and two 15 MiB/s and a quarter. The slow links need 107 s for their own fragments. Each row is one run at a load average of 200 to 450, and **none had a failed read**. The code before the first fix was not run.

| Code | Time, s | Bytes on the links per byte | Elections |
|---|---|---|---|
| The reports alone | 217 | 2.6 | 78 |
| A read also waits while the other members are as slow, for up to 12.5 s | 217 | 2.1 | At most 5 |
| The same, for up to 12.5 s after its last progress (kept) | 154 | 2.5 | 31 |

Lost packets cause suspicions, and each made a read discard its response and fetch four fragments. `isHedgeSlower` now compares the wait with the delays of the members that decoding needs. With equal links in virtual time, six readers fetch no other fragment instead of about 100 (`TestReadsOverSaturatedLinksAreNotDecoded`). With these unequal links they still decode, and the gain is not separated from noise.

In the second run, most mounts had finished after 165 s, and the tail is unexplained. 13 sessions expired in it. The two of those mounts whose logs were read completed no handshake with any node for 10 s, so they probably lacked processor time. The other runs had no expiry.

**A leak.** `frameWriter.run` did not release a batch whose connection ended during the handoff, so the node lost that response memory for good (`TestEndedWriterReleasesEveryFrame`).

## Open

- A response in the kernel's socket buffer is sent even if its read has been hedged.
- A node whose link is degraded looks busy once 128 MiB wait for it, and further reads then wait too.
- A hot file is still served by the members of its few ranges.
- The fixes have not run on separate machines or with 2,000 mounts.
