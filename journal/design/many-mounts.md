# 2,000 real mounts reach 3,000 calls/s

**Target.** 100,000 calls/s. **It is missed by a factor of 33, and the main cause remains.**

**Run.** Commit bcf9fd4, 60 nodes of 2 cores, and 30 workers of 4 cores with 67 mounts each. One run of `nereid bench metadata --files 600000 --workers 134` made 2,996 calls/s, with a median of 0.9 s and a p99 of 6.3 s. The workers were saturated, and the median node was 57% idle.

## Diagnosis

The first guess was a cost for each connection of a mount. The logs show one saturated leader, and the workers' load is largely a reaction to it.

**1. Every mount renews the leases of the top directories at their leaders.**

| Evidence | Value |
|---|---|
| Store calls of over 1 s in the mounts' logs of one minute | 38,620, of which 79% were on the root directory and 14% on one other inode |
| The root's leader | 2% idle, with 7,369 goroutines. Nereid had only 0.58 of its 2 cores: 28% was steal time, and the virtual machine's own daemons used 0.76 cores. |
| Reads since the start of that node, and of the median node | 306,340 and 11,086 |
| "peer is unreachable" in that minute | 9,495 lines, 95% of them for four nodes. Another 41,000 are from three minutes before the run, which include `bench reference-read`. |

A trace of each read shows the mechanism. It had 3 nodes, 67 mounts and 134 workers on 4 cores of a busy machine, with `--files 10000 --directories 64`. The counts include the setup and the verification.

- 5,590 calls in 10 s sent 28,023 leased reads. 54% went to five directories: the root, `tree`, `project-0`, the run's directory and its `files`.
- A lease lasts 0.5 to 0.6 s, because it ends with that of the leader. A mount that makes a few calls a second uses each lease only a few times.
- A directory costs up to three requests in each lease: for its access key, for its attributes, and for the next entry. Concurrent misses are not merged.
- The root got 2,658 reads, or up to 4 a second from each mount. Extrapolated, 2,000 mounts send it 8,000 a second.

By reading, the overload sustains itself. A lease counts from the sending of its request, so a response that takes 0.5 s caches nothing, and then each call reads the root twice.

**2. Slow requests started scans of `/proc`.** The [scan for queued calls](../bugs/t23-k28-timeouts-add-up.md) was 58 to 64% of the CPU time of three profiled mounts. It began after a wait of 1 to 2 s, and reads each thread of the machine. 67 mounts have about 2,000 threads, so the cost is quadratic in the mounts of a machine. The Go scheduler had 14%, and the goroutines that serve FUSE requests and read connections 5% each.

**3. Connections are opened during the measurement.** TLS handshakes were 5 to 20% of the CPU time of six profiled nodes, and pongs 2 to 6%. The root's leader had no profile.

## Changes

Two threads on each of 67 mounts called `stat` on the root. A temporary patch delayed each read of the root by 1 s plus an exponential time with a mean of 1.1 s, which gives the mean of the cluster's slow requests. The mounts shared 4 cores with other load. Each figure is from 8 s.

| Variant | Cores used by the mounts |
|---|---|
| Before | 2.38, 2.69, 2.55 |
| Scans begin 2 s later, unless a store call keeps failing | 2.18, 2.16, 2.09 |
| A thread's state takes three system calls | 3.16, 2.93, 3.01 |
| Both, which is the current code | 1.84, 1.83, 1.82 |

The last two rows ran later, with less other load. A scan pauses for four times its duration, so cheaper scans alone run more often. The cluster's logs had predicted 80% fewer scans from the delay, which ignored those pauses. With 4,020 workers and a median of 5 s, the delay gained nothing. **Neither change has run on the cluster, and neither reduces the load of the root's leader.**

Three queued writes fail after 25.0, 26.7 and 27.7 s if two of three nodes are killed, as before. If the nodes are paused, the last two now fail 1 s later.

**Tried and not kept.** A directory entered the subdirectory cache at its first miss if its stat key was already leased. Leased reads for each call fell from 5.5 and 5.8 to 5.0 and 5.0, and those of the root from 0.59 and 0.65 to 0.53 and 0.55. A factor of 33 needs another design.

## Next steps, in order

1. **Serve the leases of a hot directory from other nodes.** A mount asks one node of its choice, which holds one lease from the leader, grants shorter ones and forwards recalls. The leader then has 60 holders instead of 2,000, and a dead holder still delays a writer by one lease. The [renewals of subscriptions](mount-upkeep.md) need the same relay.
2. **Let a directory's lease outlast that of its leader,** as a registered subscription does. 1.7 s keeps the 2 s bound, divides the renewals by three, and triples the latency at which caching stops.
3. **Send one request for each directory and lease.** Renew the recently used keys of a group together, before they expire, and let concurrent misses wait for that lease.
4. **Scan once for each machine,** or skip the threads of other mounts. One mount on each machine does not have this cost.
5. **Repeat the run** with `--warm-up 30s`, rising values of `--rate`, and a profile of the root's leader. The inode counter, one key from which all mounts allocate, had 397 of the slow calls and may be next.
