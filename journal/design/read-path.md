# The cost of one read, and readahead

**Problem.** Sequential 32 KiB reads were at 1.69 times the release against a target of 4, and 4 MiB reads at 2.09 against 2.5. A profile showed five calls in `/proc` for each request, a copy into the reply, and one goroutine for each MiB.

Timings are from an idle 32-core virtual machine unless they say "loaded". The loaded one had a load average of 60 to 400, so only its counts are reliable.

## The request

| Change | Effect |
|---|---|
| No inspection unless some mount of the machine has a writable mapping | Five system calls became one `fcntl`. The inspection was half of the handler's samples (loaded). |
| `writev` from the fetched buffers, and no goroutine for a cached piece | One copy fewer, and four handovers fewer for 4 MiB |
| Both together; neither was timed alone | 4 MiB: 2.09 to 2.7 times the release. 32 KiB: 1.69 to 1.84. |

The inspection protects a read into a mapping of *another* mount, whose expiry drops the pinned page. Testing only this mount's mappings, as the prototype did, loses that byte (`TestReadIntoMappingOfAnotherMountSurvivesItsExpiry`). A flag in `/run` would not reach other containers, and would outlive a crash. The root of fusectl is one inode for the whole kernel (`get_tree_single`), so a lock on it has neither defect. Mappings of other FUSE filesystems no longer cause an inspection.

Two copies remain after decryption: that of `crypto/tls` into the fetch's buffer, and the kernel's into the caller's.

**The 32 KiB target is missed.** A call takes 103 µs, the target is 53, and an empty daemon (`BenchmarkEmptyRead`) takes 24 to 29. On the loaded machine a call took 81 µs. Of that, the handler had a mean of 33 and a median between 16 and 32, the reply's copy 5, and the benchmark's verification 7. Only 0.3% of the calls took over 0.5 ms, so few wait for a fetch. The handler's profile is flat: no step has over 4 µs. The polling of the transport equals that of e840ad4, which was not measured again. The first guess, that wake-ups explain nearly everything, does not fit the empty daemon's figure. Six variants of the polling, the watchdog and `GOMAXPROCS` all gave 185 to 263 MB/s.

**Some kernels still need an inspection of every read:** those with 1 MiB requests, and those on which the probe of a ring's offset fails, which includes a mount that may not use io_uring. In the runs of those variants the idle machine's handler took 67 µs, and almost no call under 32. Forcing that probe to fail on the loaded machine gave a similar histogram, so it is the likely cause. The idle machine's probe result was not read.

| Three loaded runs each | Mean of the handler, µs | Calls under 32 µs, of 8,193 |
|---|---|---|
| No inspection | 52, 40, 34 | 6,508; 6,789; 6,784 |
| The probe fails | 84, 80, 75 | 17; 153; 412 |
| The same, with `fdinfo` kept open | 63, 72, 59 | 3,659; 2,618; 4,881 |

Three calls in `/proc` remained there, of about 5 µs each: for the system call, the descriptor's file and its position. The last two exclude a ring's request on the return path of another read of the same length. Their result is now kept until the next FLUSH of the handle, which every `close` and `dup2` sends. A short reply repeats them.

| The probe forced to fail, three loaded runs each | Mean of the handler, µs |
|---|---|
| Three calls | 27, 43, 35 |
| One call | 25, 34, 21 |
| For comparison, no inspection (two earlier runs) | 15, 15 |

On the idle machine with Linux 6.18, 32 KiB reads went from 2.26 to 2.77 times the release. A call now takes 71 µs, the target is 49, and the floor is about 41: 24 for an empty request, 5 for the copy, 7 for the benchmark's verification and 5 for that call. Skewed reads went from 1.38 to 2.05, together with [the prefetch for random reads](read-cache.md#random-reads-of-a-file-that-fits). Their target is 155 µs a call, and they take 228. A hit took 75 to 90 µs on the loaded machine. The rest is the load of 512 MiB into each mount, within a run of 3 s.

**The last call in `/proc` stays.** A READ of a ring at offset -1 equals one of `read` in every field, and serving it leaves the position unchanged (T174). With 1 MiB requests, the first part of a long `readv` likewise equals a whole call. These were rejected without being built:

| Option | Why not |
|---|---|
| Inspecting only the processes that had a ring at their first read | A ring can be created later, and nothing reports that. |
| Inspecting only a repeated offset | The first call has already returned, and `lseek` reports its wrong position without a request. |
| Answering FUSE_POLL, which a ring sends before its read | Every `poll` and every `os.Open` of a Go program would become a request. |

## Readahead

A descriptor had one forward cursor, and two adjacent reads anywhere fetched up to the next MiB. It now has 32 cursors, each of which plans at most twice the bytes that it has read. A scan from offset 0 keeps the faster growth.

Round trips for 192 reads of 32 KiB, with a simulated clock and including the set-up of connections:

| Scan | No readahead | Now |
|---|---|---|
| Forward | 212 | 23 |
| Backward | 216 | 22 |
| Strided; strided backward | 212; 212 | 22; 26 |
| Pairs of reads swapped | 216 | 22 |
| Four interleaved cursors | 215 | 29 |

The four cursors first took 121, because their evenly spaced first reads were taken for one strided scan, again in each round. Each record of a strided scan now also begins a cursor.

The window is still at most 32 MiB, whatever the round trip. A simulated read of 192 MiB took 26 round trips of 10 ms, and 30 of 100 ms. Its 12 connections carry 1 MiB each, so that test cannot show a gain from a larger window, and none was built.

On 90 machines with round trips of 2 ms and more, the reads of a handoff took 4 to 7% of the time of its writes: 389 s against 5,914 s with 4 MiB calls. They fetched 1.00 bytes for each byte. Earlier decoding around slow nodes was therefore not built. It sends four times the bytes through nodes that were short of processor time.

**Mappings** read 1 MiB ahead instead of 128 KiB. One loaded run each, with the mount's CPU time:

| Access | 128 KiB | 1 MiB |
|---|---|---|
| A scan of 512 MiB in the mount's cache | 0.71 s | 0.49 s |
| 20,000 faults in 256 MiB of it | 0.41 s | 0.20 s |
| 300 faults in an uncached GiB | 0.27 s, 37 MB fetched | 1.36 s, 274 MB |

The last row is the price. `MADV_RANDOM` turns the kernel's readahead off.

## A reader beside a writer

Median latency of 4 KiB reads of a 128 MiB file, beside four writers of random 4 KiB blocks on another mount (loaded):

| Reads | Quiet file | Beside the writers |
|---|---|---|
| Sequential | 24 µs | 1,305 µs |
| Random | 1,673 µs | 3,854 µs |

A written header gets no lease, so each read made one round trip to the leader. Patching the cached map from the subscription is wrong. Its notice follows the commit, so a third client could read the new bytes before this one stops returning the old ones.

A scan now takes a **span lease** on its next 128 reads, or 2 MiB. Only a write that overlaps the span recalls it.

- The header is outdated under such a lease, so only a plain read that ends within the leased length uses it. A truncation always clips, and so recalls it. An append needs no recall.
- The leader also recalls it from the writer's own client, which then needs no rules for its own writes.
- After a recall, the file gets no span lease for four times its duration, so a writer waits for a fifth of its time at most.

With a simulated clock, 2,048 reads of 4 KiB beside a random writer took 48 round trips. Through mounts, at a load average of 75, the mean of a sequential read was still 126 to 823 µs in seven scans (median 667), against 34 for a quiet file. The block profile showed why: a readahead that had been cut short was planned again at every read, and each plan was a round trip. It now waits until half of its started bytes have been read, and eight scans took 49 to 166 µs (median 81).

Random reads gain nothing, and still took about 2 ms. Their floor is one round trip, unless each write waits for a recall instead.
