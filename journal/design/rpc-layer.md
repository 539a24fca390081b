# The RPC layer

## Problem

Every write crosses the network three times, and a 16 KiB `write()` is as fast as
its round trips. The transport must have low latency for small calls, a low CPU
cost per byte for payloads that end in an aligned `buffer.Buffer`, and must
detect a paused peer in well under the 2 s that a failover may take.

All figures are from a 32-core AMD EPYC virtual machine, over mutual TLS 1.3 on
loopback, with both ends in one process. CPU time is that of both ends, and
includes a CRC-32C of each request. **The machine was shared** with builds and
tests, so compare only figures within one table.

## Options

The comparison is `internal/net/rpc/comparison` in commit 1e3fa73; the next commit
removes it. gRPC had a zero-copy codec, static 16 MiB windows, 256 KiB socket
buffers and stream workers. DRPC had one connection per caller. gRPC and the
framing prototype had one connection for small calls and four for large ones.
Small calls carry 100 bytes; large ones come from 8 callers. Each cell lists three
alternating runs of 1 s, at a load average of about 4.

| | gRPC v1.85.0 | DRPC v1.1.0 | Framing over `crypto/tls` |
|---|---|---|---|
| 1 caller, p50 (µs) | 153, 171, 130 | 117, 102, 102 | **66, 78, 79** |
| 1 caller, p99 (µs) | 574, 335, 288 | 281, 222, 220 | **143, 174, 167** |
| 64 callers, thousand calls/s | 35, 62, 67 | 139, 137, 155 | **219, 220, 219** |
| 64 callers, CPU µs/call | 160, 97, 88 | 133, 144, 123 | **20, 19, 20** |
| 1 MiB, GB/s | 3.42, 3.48, 3.53 | 5.06, 4.98, 5.14 | 4.87, 5.59, 3.71 |
| 1 MiB, CPU s/GB | 3.29, 3.31, 3.26 | 3.04, 3.09, 2.98 | **1.83, 1.67, 2.21** |
| 4 MiB, GB/s | 3.35, 3.46, 3.51 | **5.24, 5.40, 5.37** | 5.21, 4.40, 3.61 |
| 4 MiB, CPU s/GB | 3.31, 3.26, 3.23 | 2.64, 2.64, 2.65 | **1.71, 1.88, 2.19** |

Framing won on latency and on CPU. DRPC's higher 4 MiB throughput came with eight
connections against four. The price of framing is that flow control, cancellation
and liveness are our code.

## The finished layer

`go test ./internal/net/rpc -run '^$' -bench . -benchtime 0.4s -count 3`, at a load
average of 38:

| Load | Three runs |
|---|---|
| 1 caller, p50 | 68, 30, 59 µs |
| 64 callers | 84, 98, 131 thousand calls/s; 34, 34, 33 CPU µs/call |
| 1 caller, 1 MiB | 0.75, 0.67, 0.70 GB/s |
| 8 callers, 1 MiB | 4.39, 4.29, 4.30 GB/s; 1.93, 1.97, 1.81 CPU s/GB |
| 8 callers, 4 MiB | 4.73, 4.61, 4.61 GB/s; 1.72, 1.72, 1.77 CPU s/GB |

Large calls cost what they did in the prototype. Small calls under concurrency
cost more: 35 µs of CPU, while profiled, against 26 µs for the prototype in one pair of adjacent runs.
The prototype had no contexts, budgets or protobuf, and joined small frames into
one TLS record; which of these matters was not measured.

A profile of the whole benchmark shows system calls at 32%, AES-GCM at 26%,
`memmove` at 10%, futex at 5% and the checksum at 5%. The copies come from the
interface of `crypto/tls`, which encrypts and decrypts in its own buffers: one on
each side of it, in each direction.

## What each mechanism gains

Each row removes one mechanism, and alternates with the unchanged code.

| Mechanism | Measure | With | Without |
|---|---|---|---|
| Four bulk connections | 1 MiB, GB/s | 4.49, 3.94, 4.93 | 0.98, 1.01, 1.15 |
| Up to 256 KiB of records per write | 1 MiB, CPU ms/call | 2.18, 2.29, 1.85 | 2.87, 2.86, 2.37 (two records per write) |
| Read-ahead within large frames | 1 MiB, CPU ms/call | 2.18, 2.29, 1.85 | 2.45, 2.35, 1.95 |
| Reused handler goroutines, 20 KiB stack | 64 callers, CPU µs/call, min/median/max of 7 | 36/37/43 | 46/49/56 |
| The same, trivial handler | | 32/33/36 | 31/35/39 |
| The sender writes directly | one-way delivery while the sender computes for 500 µs, p50 µs | 116, 107, 113, 113, 100 | 332, 336, 337, 337, 337 |
| The same | call, p50 µs, min/median/max of 7 | 22/27/63 | 23/26/82 |

The direct write was expected to shorten calls, and does not: a caller parks at
once, and the scheduler runs the writer goroutine on the same thread. It matters
for a sender that continues, as a Raft leader does with its own log write. The
direct write is a non-blocking system call, because a blocking one would make
`Send` block and `Call` ignore its context.

Tried and not adopted:

- **Yielding before a write**, to collect a larger batch, lowered the CPU time of 64
  callers from 32/33/36 to 22/26/32 µs and did not change one caller's latency.
  The yielding goroutine owns the connection while it waits in the global run
  queue, so on a saturated process it would delay pongs and the Raft loop. It is
  worth another trial, restricted to calls, if single connections saturate.
- **A 1 MiB socket buffer**: 2.21, 1.90, 1.68 CPU ms/call against 2.18, 2.29, 1.85, with
  lower throughput in two runs of three and four times the memory per blocked connection.
- **Passing at most 4 KiB to each read of `crypto/tls`**, to shorten the copy with which it
  compacts its input: 2.18, 1.92, 1.79 CPU ms/call, within the noise.

## Liveness

A timeout per call cannot tell a paused peer from a slow disk or a long poll, so
the client requires bytes instead, and counts silence in ticks of its own monitor.

| Experiment, with real processes | Result |
|---|---|
| SIGSTOP of the server, 10 trials, half with a blocked 16 MiB write | calls fail after 603 to 678 ms |
| SIGCONT | reachable after 1 to 10 ms |
| Both processes paused for 1.5 s, the client resumed 50 ms earlier, 8 trials | no failure |
| 20 s on 2 cores with 16 spinning processes, 8 spinning goroutines and 96 callers, 32 of them with 4 MiB | 2,985 calls, no failure |

Pings alone are not enough: a ping waits behind a long upload, and is not read at
all under backpressure. Sending pings on the control connection would cost each
client one more handshake per node, and would not notice one stalled connection.
The server therefore sends pongs by itself in those two states.

## Memory

Waiting for a handler slot deadlocks when the running handlers are long polls or
nested calls, so excess calls are refused. Attachments do wait, because that is
the normal state when writers outrun a disk. Two cycles follow from that wait:

- A follower's fetch can queue behind a blocked upload whose memory is held by the
  handler that needs the fetch. Uploads and downloads have separate connections.
- A leader can hold its attachment while it waits for uploads to its followers,
  whose budgets are held in the same way. `ReleaseAttachment` lets the handler
  return the memory once the bytes are on its disk.

Both were found by reading the callers, not by a stall in a cluster.
