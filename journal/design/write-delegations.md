# Write delegations

## Problem

Most programs write 8 to 256 KiB at a time. Each such write made two round trips through the one leader of its directory, and [tuning did not shorten that](small-write-latency.md). On the small rig (6 storage and 6 worker machines of 4 cores), 96 writers handed off 0.04 to 0.05 GB/s.

## Design

`internal/fs/delegation/doc.go` gives the protocol. These choices differ from the first plan, or were open in it.

| Choice | Reason |
|---|---|
| A delegation is a row of the lock table, not a key | Splits, snapshots and restarts already carry those rows, and apply tests one map in memory. |
| Its ID is a request ID | `Settle` then already means "end it and tell me the outcome", and the outcome table already refuses a late grant and expires. |
| A return commits every record sent, from the holder's buffer, and does not drain the log | A log without a quorum then stalls its writer for 1 s, not until it recovers. |
| The grant is an operation of an ordinary write | It costs no round trip. The log opens in the background during the previous writes. |
| The inode's leader asks the log for `stat` | Read-only clients need no access to logs. The cost is a second round trip. |
| The version of a delegated file is its last record's timestamp | I first chose the negated timestamp, which cannot collide with a stored one. Subscriptions order versions, and a checkpoint's own timestamp can exceed those of later records, so neither works. |
| Checkpoints and revocations fall back to inline extents | Staging fails on a full disk, and the reserve serves log entries. |
| `st_blocks` of a sparse file is an upper estimate until the next checkpoint | The holder would otherwise have to read the whole extent map at the grant. |

## Model

`modelcheck/testdata/delegation.pml` has two records, three log nodes, checkpoints, returns, revocations, stat, the holder's lease, the pin, a lost disk, a missed split and a move. With everything enabled at once it has 36.4 million states and no violation (281 s). The test runs five scenarios separately: 375,000 states in 3 s. Each of 18 switches removes one mechanism and gives a counterexample. The model has no time and no subscriptions, and a split or a move of the inode's range is only the loss of its leader's state.

## The small rig

`nereid bench handoff --participants 6`, all files in one directory, default settings (4+2), GB/s. **Each cell is one run**, all on the same 12 machines, whose traffic passes through tunnels that use their cores. The new code ran for 21 to 30 s, d97b26b for 8 to 18 s, and MooseFS for 6 to 11 s. The limit is 1 / (1.125 / W + 1 / N), where W is the rate of a bare replicated write on these machines, and N is 3.05 GB/s, the network's rate on an earlier rig.

| Write size, writers | d97b26b | Delegations | Limit | MooseFS, O_SYNC / buffered | Target | Result |
|---|---|---|---|---|---|---|
| 16 KiB, 6 | 0.0112 | 0.0189 | 0.030 | 0.0022 / 0.059 | 80% of the limit | **missed**: 63% |
| 16 KiB, 96 | 0.0272 | 0.110 | 0.234 | 0.023 / 0.226 | 70% of the limit, 4x d97b26b, 6x MooseFS | **missed**: 47%, 4.0x, 4.8x |
| 128 KiB, 6 | 0.0289 | 0.0764 | 0.133 | 0.012 / 0.137 | 75% of the limit | **missed**: 57% |
| 128 KiB, 96 | 0.0369 | 0.239 | 0.595 | 0.095 / 0.226 | 6x d97b26b, ahead of buffered MooseFS | 6.5x; level with MooseFS, within the noise |

With `--defer-durability`, which counts toward none of these, six 16 KiB writers reached 0.130 GB/s (9 s). On one worker, `dd bs=16K` rose from 3.5 to 52 MB/s, and `shutil.copyfile` from 10 to 22 MB/s, against 82 to 87 for `cp`. [`sendfile` cannot be joined safely](ordinary-programs.md).

Where the rest goes:

- **The slowest worker ends a handoff, while W is a sum over workers.** One 16 KiB write took 2.4 ms on the fastest machine and 4.1 ms on the slowest, and with 16 writers each, 5.4 and 10.9 ms. The mean over the machines with one writer was 3.4 ms, against 2.9 ms for the bare write.
- No machine was saturated on average: with 96 writers a node was 48 to 54% busy and a worker 31 to 35%, about half of it outside our process.
- A node spends 38% of its CPU time in system calls at 16 KiB. In the mount, `memmove` has 29 to 33%, two thirds of it in the copy into a new record. That is probably page faults of the heap. Records in reused buffers would avoid them, but the transport and the holder's readers would need reference counts. Not tried.
- With 96 writers a mount still got 20 to 25 grants for 16 files, presumably because logs leave nodes that look slow. Each move costs a return and several ordinary writes.

## Each change

Single runs on the rig, GB/s with 96 writers. Rows that share a letter share their machines.

| | Change | 16 KiB | 128 KiB | Kept |
|---|---|---|---|---|
| a | First version: three copies of records and of chunks, 9 s | 0.102 | 0.199 | |
| b | With 4+2, a spare member and 32 calls per node, 8 to 9 s | 0.122 | 0.209 | |
| b | ... with three copies of each record | 0.124 | 0.190 | no |
| b | ... with 3 calls per node | 0.102 | 0.190 | no |
| b | ... with 48 MiB of checkpoints in flight, not 20 | 0.121 | 0.230 | no: 256 streams then exceed 256 MiB |
| b | Earlier grants for long writes, and no fallback while checkpoints progress, 28 to 30 s | 0.110 | 0.239 | yes |
| b | ... with three copies of each record, 38 s | | 0.186 | no |

**The spare member** (`kvclient/log_spare.go`) gains 28% at 128 KiB, and nothing measurable at 16 KiB. It sent 2.2 copies instead of 3. It costs 20 ms and a catch-up when a node fails, which was tested only in virtual time, without a limit on bandwidth. At first one long record made a client busy, and a fault test found the 20 ms for a single writer. Now only other records count.

**I took 128 KiB for network-bound, and it was not.** Going from 6 to 3.7 copies per byte gained 5%, on different machines. The runs had stalls of 2 to 3 s, which matches the first eight writes of each stream: 100 MB through one leader. A write now counts by its length, so a 128 KiB stream asks with its third. The longest stall fell to 1.1 s. That row also has longer runs, so its gain in throughput is not the change's alone.

## One machine

Six nodes and four mounts on an idle 32-core machine, alternating, with all three runs. The new code includes 4+2 and every other change since d97b26b. Handoffs lasted 3 to 9 s, and other cases 1 to 2 s.

| Case | d97b26b | Delegations | Target |
|---|---|---|---|
| 4 KiB write, p50, ms | 1.34, 1.43, 1.41 | 0.97, 0.92, 1.04 | **missed**: 1.7 times a bare write (0.47) and a FUSE request (0.095), not 1.25 |
| Handoff, 64 x 16 KiB, GB/s | 0.094, 0.096, 0.097 | 0.206, 0.198, 0.208 | **missed**: 2.1x, not 2.5x |
| Handoff, 64 x 128 KiB, GB/s | 0.138, 0.123, 0.126 | 0.396, 0.376, 0.374 | 2.98x, against 3x |
| ... disk bytes per byte written | 10.5, 10.5, 10.7 | 3.8, 3.9, 4.0 | at most 5 |
| Small files/s | 3,250, 3,030, 3,380 | 2,680, 2,680, 2,590 | **18% slower** |
| Shared appends/s | 24,100, 24,500, 26,800 | 22,400, 23,500, 21,100 | 9% slower |
| Writer with tailing readers, MB/s | 22.1, 25.6, 29.7 | 24.1, 24.1, 25.4 | |
| 16 writers in one file, MB/s | 48.9, 53.1, 57.3 | 51.3, 48.5, 50.3 | |
| `ls -l`, 100 writers at full speed, ms | 243, 239, 236 | 236, 228, 224 | |
| `ls -l`, 100 writers at 20 writes/s, ms | 129, 128, 115 | 144, 151, 144 | **12% slower** |

Small files never get a delegation. In an earlier series, one build gave 2,450 to 2,680 files/s with delegations and 2,250 to 2,340 without, and `tar -x` took 4.0 to 4.5 s against 3.8 to 4.2.

In that series `ls -l` took 1,200 to 1,800 ms at full speed. Each node synced its log before it reported a tail, and each `stat` read the attributes twice. A node now reports the tail that it last acknowledged, and a `stat` reads once. The two changes were measured together.

One writer, median MB/s. Writes of 256 KiB to 1 MiB still had a spare member here.

| 1 KiB | 16 | 100 | 128 | 256 | 512 | 1,000 | 1,024 | 1,100 | 2 MiB | 4 | 16 |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 1.1 | 15 | 60 | 67 | 101 | 147 | 176 | 178 | **151** | 255 | 348 | 599 |

**Throughput falls by 15% where the log hands over to staging.** Records of up to about 1.5 MiB would close that on one machine. On the rig, one run gave 55 MB/s at 1,000 KiB, 34 at 1,024, 39 at 1,100 and 58 at 2 MiB, which is too noisy to place the crossing.

## What remains

In order of expected gain. None has been built.

- Keep records in reused buffers. Copying is 30% of the mount's CPU time, probably through page faults.
- Open the next log before a return. Under load, logs leave nodes that look slow, and each change repeats the ordinary writes.
- Stage more checkpoints at once. 48 MiB instead of 20 gained 10% at 128 KiB in one run, but 256 streams then exceed 256 MiB.
- Allow records of 1.5 MiB, which should close the dip just above 1 MiB.
