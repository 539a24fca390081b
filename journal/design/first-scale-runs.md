# The first runs on 60 nodes

Every run before the first release, with its commit. All stored three copies. [Scaling](../../docs/scaling.md) has the current figures.

## Metadata

| Load on 60 nodes and 300 mounts | Target | Measured |
|---|---|---|
| [Mix of calls](#the-mix) on 80 million files, Go clients | 100,000/s | 109,500/s when paced to 110,000, p99 0.18 to 1.1 s; 184,000/s at most. One run of five [fell behind](#fsck). |
| The same through the mounts | 100,000/s | **86,000/s** at most; p99 0.26 s at 60,000/s |
| [Listing and `df`](#listing-and-df) | 10,000/s, same keys per call at any size | 10,000/s of each; 105 keys per listing at 80,000 files, and 107 at 80 million |
| [300 appenders](#one-file-or-one-directory) to one log | 50,000/s, not falling with more | **17,300 to 20,200/s**, rising to 49,800/s with 1,200 appenders |
| [Create and rename](#one-file-or-one-directory) in one directory | 20,000/s | **7,400 to 9,500/s** |

No call failed, and no answer was incorrect.

### Method

Each of 60 virtual machines (8 vCPUs, 32 GiB, one virtual disk) ran one node, five mounts and one participant of the [benchmark](../../docs/commands.md#metadata-benchmarks), all with default settings. The code was commit dc2a340 with 0473204 applied. The machines' speeds vary by up to a factor of two, and their traffic passes through tunnels that use their own cores.

That network sets most latencies below. On other machines of this type, a plain TCP echo took 1.7 to 3.0 ms per round trip. With 300 connections to one machine it took 4.5 ms, at 67,000 round trips per second.

```sh
nereid bench populate MOUNT... --files 80000000 --clients 4 --workers 256
nereid bench metadata MOUNT... --files 80000000 --clients 5 --workers 100 --rate 110000 --duration 30s
nereid bench list-df  MOUNT... --files 80000000 --workers 20 --rate 20000 --duration 20s
nereid bench append   MOUNT... --workers 5 --tail-readers 10 --duration 10s
nereid bench small-files MOUNT... --workers 5 --shared-directory --file-size 0 --duration 10s
```

Each command also took `--participants 60 --participant-index INDEX --run-name NAME --keep-files`.

**The contents were scaled down, and the count was not.** Of the 80 million files, 96% are empty, 3% have 1 KiB, and 1% are sparse files of 1.9 GB with 1 KiB of data. The nodes stored 31 GiB in all, so the metadata fitted in the kernel's page cache. Creating the files took 332 s (241,000/s).

### The mix

| Through | Pace | Runs | Calls/s | p50, ms | p99, ms | Slowest, s |
|---|---|---|---|---|---|---|
| 300 Go clients that have just started | 110,000 | 3 | 109,400 to 109,700 | 20 to 22 | 503, 1,074, 293 | 1.4 to 2.3 |
| The same, after `--warm-up 10s` | 110,000 | 1 | 109,600 | 19 | 178 | 0.9 |
| The same, [just after `fsck`](#fsck) | 110,000 | 1 | 74,700 | 27 | 13,800 | 31.5 |
| 300 Go clients, 12,000 workers, 15 s | None | 1 | 183,600 | 41 | 451 | 2.6 |
| 300 mounts, after `--warm-up 10s`, 20 s | 60,000 | 1 | 59,600 | 29 | 263 | 2.2 |
| 300 mounts | 110,000 | 1 | 86,400 | 2,100 | 10,400 | 17.2 |
| 300 Go clients with `--leases=false`, 1,200 workers, 10 s | None | 1 | 35,600 | 30 | 95 | 0.7 |

A paced latency counts from the scheduled start of the call, so it includes the backlog of a run that cannot keep its pace. At 110,000 calls/s the nodes counted 218,000 reads and 44,000 commits per second, and used 110 to 120 cores. A lease can answer a repeated `stat`; that share was not measured, which is why the pace is 10% above the target. Reclamation kept up: its backlog was empty by the end of each of the first three runs' verification. The largest node process had 910 MiB resident.

**The bottleneck is the leader of the busiest directories.** It served 11,000 to 17,000 requests/s, while the median node served 3,500. Leaders are balanced by count, not by load. Through the mounts, which share the machines with the nodes, the busiest machine also had under one idle core. Without leases, every path reads the root directory, whose leader then served 38,000 requests/s.

### Listing and df

| Files in the cluster | Listings/s | p50 / p99, ms | `statfs` calls/s | p50 / p99, ms | Keys read per listing |
|---|---|---|---|---|---|
| 80,000 | 10,000 | 10.6 / 45 | 10,000 | 3.4 / 15 | 105 |
| 80 million | 10,000 | 12.3 / 35 | 10,000 | 3.2 / 11 | 107 |

Each row is one run, through the mounts. Each directory has 100 entries. The last column is the rate of `nereid_store_read_keys_total` on all nodes over that of the listings, so it includes their path lookups. `statfs` reads no key: a node answers it from gossiped counters, which lag by about 0.5 s plus 0.5 s for each 32 nodes.

### One file or one directory

| Appenders | Mounts | Runs | Appends/s | p50 / p99, ms |
|---|---|---|---|---|
| 60 | 60 | 1 | 7,600 | 7.5 / 16 |
| 120 | 120 | 1 | 13,100 | 8.9 / 16 |
| 300 | 300 | 3 | 20,200, 19,400, 17,300 | 14 to 17 / 26 to 32 |
| 300 | 60 | 1 | 25,700 | 11 / 24 |
| 600 | 300 | 1 | 28,600 | 18 / 62 |
| 1,200 | 300 | 1 | 49,800 | 21 / 73 |

Ten readers followed the end of the file and verified it. Every record occurred exactly once, in its writer's order.

In one directory, 300 mounts made 8,300, 9,500 and 7,400 creates and renames per second in three runs. A create with its rename took 64 to 82 ms (p99 95 to 120 ms).

**The bottleneck of both is the round trips through one leader's machine,** which served 15,000 to 21,000 requests/s with three to four of its cores idle. Each caller waits for its reply. An append is two round trips in series and a sync, which is 7.5 ms with 60 appenders, while 50,000/s from 300 callers needs 6 ms. A create or a rename adds a third round trip, for the kernel's lookup of the new name. [The journal](metadata-scale.md) has the profiles and the attempts.

### Sessions

2,040 sessions (the mounts, and `bench metadata --clients 29 --workers 29 --rate 2000 --duration 60s`) made one call per second each, with a p99 of 53 ms, in one run. None expired. The median node served 76 requests/s, and no node more than one route query per second.

The busiest node served 2,000 requests/s and had 2,200 open descriptors, because two kinds of request cannot spread. Each session reads the reclamation epoch every 2 s, and each active client renews its lease on a top directory up to twice a second. Heartbeat commits do spread: in `go test ./internal/fs -run IdleSessions -v -scale-session-count 2000`, three other nodes share them within 30 s of virtual time.

### fsck

`nereid fsck` checked the 82.9 million inodes in 154 s, with 6.7 GiB resident at most, and found no problem. It keeps 40 bytes per inode, which the garbage collector doubles.

The run of the mix just after it fell behind, because its snapshot serialized the renames out of busy directories. Commit 1e1b3a5 removed that cause, and has not been measured on 60 nodes. On 10 nodes at 10,000 calls/s, with `fsck` running repeatedly, the slowest call took 0.35 s in one run.

### One machine

`scripts/scale-check.sh` starts 60 nodes and 300 mounts, and runs [`bench mixed`](../../docs/load-checks.md#bench-mixed) with files of up to 256 MiB. It ran twice at commit 15ee42f, for 40 and 60 s, on 32 cores that other programs also used. The cluster was usable after 2 and 5 s. There was no violation, failed call, election or expired session, the slowest call took 0.74 s, and `fsck` passed.

### A node with 10,000 replicas

```sh
go test ./internal/cluster/node -run '^$' -bench TenThousandReplicas -benchtime 1x
```

Three whole nodes, each with every range, ran in one process on an idle machine of 8 vCPUs, with real disks and an in-memory network. The figures are from three runs of commit 15ee42f.

| Per node | Measured |
|---|---|
| Idle CPU | 4.9 to 5.1% of one core |
| Idle messages | 31 per second |
| Heap | 59 to 63 MB |
| Longest commit while a node with 3,340 leaders falls silent | 1.26 to 1.51 s |
| Restart, until every replica knows its leader | 0.83 to 0.97 s |

### A simulation of 1,000 nodes and 90,000 ranges

```sh
GOMEMLIMIT=27GiB go test ./internal/cluster/placement -run AtScale -v -timeout 1h -scale-node-count 1000 -scale-range-count 90000
```

Each node runs the real gossip, coordinator and RPC layer in virtual time, with a latency of 1 ms. **The stores are models**: a copy takes 2 s, an election 1 s, and the repair delay is 10 s. The first 1,000 nodes start with the same routes, and share their memory. The run takes 13 minutes on 8 cores; these figures are from commit a41b2d6.

| Event | Converges in | Bytes/s that the median node sends | The busiest node |
|---|---|---|---|
| Idle | | 420 | 2,400 |
| Every node writes 100 MB/s, and reports its usage | | 30,000 | 66,000 |
| Liveness: the coordinator's node fails | 2.8 s | | |
| Routing: its 90 ranges elect new leaders | 0.22 s | | |
| Placement: its 270 replicas are replaced | 47 s | 11,000 | 176,000 |
| Routing: 10 new nodes learn all routes | 0.06 s, without a limit on bandwidth | | |
| Placement: they receive their share, in 2,545 moves | 338 s | 5,600 | 170,000 |

At the end every node had every current route, and the worst node was 4.9% from the mean in bytes and 2.5% in leaders. Routes and members take 52 MB of heap on each node.

## Data and faults

### Hardware and method

The rig has 60 storage nodes and 30 worker machines with 10 mounts each. Every machine is a virtual one with 2 AMD EPYC cores, 8 GiB and Linux 7.3, on shared hosts. Its traffic passes through a tunnel that uses those cores, so the network is slow and costs CPU time. TLS and three replicas are on. **Each figure is from one run** unless it says otherwise. GB and MB are decimal. [Checks across machines](../../docs/load-checks.md) describes the commands.

| Limit of one machine, measured on all at once before the runs | Lowest | Mean | Highest |
|---|---|---|---|
| Worker sending to two nodes (`iperf3`, 6 s), MB/s | 129 | 305 | 497 |
| Worker receiving from them, MB/s | 91 | 264 | 445 |
| Node writing 1 GiB (`dd`, direct and synced), MB/s | 644 | 1,230 | 2,515 |

A worker sends each byte of a handoff 3.375 times (three replicas, and a rewritten eighth) and then receives it once. At the mean rates, the **network limit** of 30 workers is 2.02 GB/s. The disks are not the limit.

### Results

| Load | Result | Target | Commit |
|---|---|---|---|
| Handoff of 90 files of 2 GiB, 4 MiB writes (`handoff --workers 3 --file-size 2GiB`) | 1.19 GB/s, **59% of the network limit**. No error; the longest call took 2.9 s. | 75%: missed | ec6353f |
| The same machines as ten clusters of 6 nodes, all running at once | 0.122 to 0.154 GB/s each and 1.40 in all, so the **scaling efficiency is 85%** | 85% | ec6353f |
| 300 mounts read one file (`reference-read --file-size 512MiB`) | 3.09 GB/s. A cluster of 6 nodes with 30 mounts gave 0.33 to 0.63. | Grows with the nodes: 6.7 times for 10 times as many | ec6353f |
| 300 transactions of **1 GiB** (`atomic-writes --writers 10 --file-size 1GiB --commit-window 30s`), while a node was killed every 15 s | The 200 acknowledged files were whole, and those of the 100 killed clients absent. No error; the longest commit took 0.33 s. Of 243 GB abandoned, at most 3.2 GB remained. | Whole or absent, and reclaimed | 56ef34d |
| 100 mounts die (`dead-clients --clients 4`, on 25 machines) | The slowest of 96,183 verifications took 0.72 s. All locks were free after 12.5 s, and 16 s later 0.14 GB of 40.3 GB remained. | No stall, and cleaned up | ec6353f |

The transactions are scaled down, because 300 of 4 GB need 3.6 TB and the disks held 1.3 TB. Each had 64 stripes, hashed over 1,000 to 3,700 ranges. All the clients that were killed while committing died before the commit. The remaining space includes the nodes' logs and metadata: the emptied cluster used 3.7 GiB.

These ran on 12 nodes and 6 workers of the same type:

| Load | Result | Commit |
|---|---|---|
| 18 transactions of 4 GB, while a node was killed every 15 s | 14 whole, and the 4 of killed clients absent. No error. Of 29.7 GB abandoned, at most 0.08 GB remained. | 3091ae4 |
| Handoff of 12 files of 2 GiB, with two nodes killed in turn | 0.255 GB/s. No error; the longest call took 1.46 s. | 2c921a3 |
| Handoff with 16 KiB writes, 96 files of 8 MiB in one directory, three runs | 12, 18 and 18 MB/s | e0ad432 |
| The same with `--separate-directories` | 38, 45 and 50 MB/s | e0ad432 |

### The one-hour soak

```sh
nereid bench mixed MOUNT... --duration 1h --round-rate 0.1 --file-rate 0.25 --run-name soak --participants 30 --participant-index INDEX
```

Commit bf6b365 ran with `--split-size 32MiB`, to force splits: the ranges grew to 10,179. The rates are scaled down to these machines, which were still about 74% busy. One storage node failed about every 80 s: 18 power losses, 7 kills, 10 pauses and 7 partitions, of 2 to 85 s each. Those of over a minute caused repair and rebalancing. Two more machines vanished for good for an unknown reason, in minutes 45 and 52, and their replicas were rebuilt. No worker was faulted.

| Measure | Result | Target |
|---|---|---|
| Load | 31.8 million calls in 235,768 checked rounds; 1.07 TB written and 1.64 TB read; 2.16 million appends to shared logs | |
| Failed calls | 0 | 0 |
| Violations | **3 reported, all within the measured clock error**; see below | 0 |
| `fsck` with every byte, after the last fault and under load | No problem in 192,455 inodes and 21 GiB | Clean |
| Calls over 2 s | **910**, and the longest took 5.6 s | 0: missed |
| Largest resident size of a process, sampled each minute | 930 MiB | |

The three reports were order violations in shared logs, by 0.5 to 3 ms, in the first 12 minutes. That commit's check allowed the workers' clocks to differ by 100 ms, and those of the workers involved differed by 111 and 125 ms. The clocks were then corrected every three minutes, and no report followed. The present check needs no agreement of clocks. It has passed 150 s on 12 nodes, with clocks up to 5 s apart, and has not run for an hour.

The slow calls occurred with and without a fault, and those examined were mostly on saturated machines: 174 were on one worker while it also ran `fsck`, and about 190 in one burst of appends at the leader of a shared log. One partial partition stalled calls for 4.2 s, through a bug that has since been fixed and tested in a simulated cluster.

### Bottlenecks

| Path | Present bottleneck |
|---|---|
| Large handoff | The workers' links and cores. Each machine has the same work, so the slowest one ends the run. |
| Handoff with 16 KiB writes | The files of one directory share a range, and so three nodes, whatever the size of the cluster. Give each job its own directory. |
| One reference file | Any replica serves a read, so no leader is the limit. Readers that start together probably stay on the same few stripes. |
| Mixed load | CPU time for each packet, on nodes and workers alike. At twice the soak's rates the median machine was 81 to 90% busy, and calls took up to 4.8 s. |

The journal has [the details](data-at-scale.md), and two faults that these runs found: [the collapse of pins](pins-at-scale.md) and [a stall after a partial partition](coordinator-step-down.md).
