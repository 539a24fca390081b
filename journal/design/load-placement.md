# Splits and placement by load

**Problem.** Leaders were balanced by count. On 60 nodes, the busiest served three to five times the median's requests. A range split at 4,000 requests/s, but both halves kept their leader.

## The measure

Go accounts no CPU time to a goroutine, and the duration of a request is mostly waiting. A leader therefore estimates the CPU time from the kind of each request and its bytes (`kvserver/load.go`).

The first guess was 30 µs for a read and 120 µs for a write. A least-squares fit to the CPU time of nine real nodes gave 41 µs for a read, and for a write 740 µs at the leader and 400 µs at each follower. Those writes were too rare to share a sync, and the machine was shared. The constants are 40, 320 and 160 µs, as a guess at the effect of batching. The costs of a byte are not measured.

## The planner

| Rule | Reason |
|---|---|
| Followers have a load too. | Otherwise the nodes of a busy range would keep applying the writes of all its parts. |
| A range above a quarter of the fair load splits first. | Any part then fits between the median and the limit. |
| A large part is weighed only against large ones. | Two busy inodes on one node are a local minimum of the sum of squares if small parts fill the other nodes. |
| A follower is replaced only if no follower can take the leadership. | A transfer copies nothing. So the halves of a split separate only as far as their load needs. |
| Only reads divide the files of one directory. | Their creates would otherwise need two-phase commits. |
| Balancing by count moves load only to a far less loaded node. | The two steps would reverse each other. |

These rules come from reasoning, and were not measured one by one.

**What failed.** With margins in `Plan` alone, measurement errors of 5% still caused actions after 40 reports, in 2 of 186 simulated clusters. Noise eventually crosses any threshold. The coordinator now ignores changes below an eighth (`load_table.go`), and none of them acts between its 16th and 55th report. Larger noise still reaches `Plan`.

The split for the request rate at first shared the samples that are weighted by CPU time. The cheap reads of the reclamation epoch then stayed with some sessions, and `TestIdleSessionsSpreadOverNodes` failed 2 of 46 runs. That split has its own samples again.

## Results

`TestSkewedLoadIsBalancedAndThenCausesNoAction` has 186 seeded clusters of 3 to 60 nodes, with Zipf-distributed inodes. It compares each node with the median, or with its busiest inode if that is larger. The worst ratio after balancing is 1.33. For 60 nodes it begins at 1.7 to 2.8, or at 153 if all inodes are in one range, which takes about 800 actions.

Nine real nodes on one shared machine ran `bench metadata --files 4000 --directories 64 --clients 2 --workers 16 --leases=false` for 250 s, with no error and a longest call of 0.2 s.

| Interval | Cores of each node | Largest / median | Requests/s of each node |
|---|---|---|---|
| 0 to 15 s | .45 .43 .32 .39 .25 .55 .20 .32 .27 | 1.72 | 1282 631 1303 1789 287 3080 182 649 346 |
| 167 to 182 s | .46 .44 .35 .41 .27 .46 .21 .35 .45 | 1.12 | 1315 678 1357 1827 306 838 204 684 2758 |

That took one split, three moves and one transfer, and none after 151 s. From 61 s on, the ratio stayed between 1.06 and 1.29. The requests remain uneven (4.75, then 3.3 times the median), because the node with the most serves almost only reads, of one range. An earlier run with the first constants, a lower threshold and twice the load took 30 actions in 185 s, and had not quite settled.

## Slow processors

On 60 machines, one node had 163 of 205 slow requests, and kept leading for three minutes. The rules for slow disks and links ignore time with a busy processor, and a saturated node lost replicas only after 5 minutes. Its pressure did name the processor, so `straggler.go` uses that: after 8 s the node gives up its metadata and system ranges. A full link does not count. At most a quarter of the nodes are in that state, because the load may follow the leadership.

Of six real nodes without client load, one was paused for 360 of every 410 ms. Its four metadata ranges had other leaders after 14 s, and none returned. The effect on the longest calls of 60 machines is not measured. Such a node still leads its ranges of file bytes.

## What remains

- The estimate is the same on every node, so a slow processor leads as much as a fast one until it is saturated.
- Record logs, chunks and the upkeep of leases outside range requests are not counted.
- A directory whose files are written is one part, which is more than one inode.
- Each level of splits takes 25 s of measurement.

## The scrub

It read in the order of the payload IDs, which is random on the disk, at 32 MiB/s. It now follows the extent records. After each read it pauses for as long as the read took, and for the time of 32 MiB/s if other operations began during a recent pause. On tmpfs, an idle node verified about 550 MiB/s. No hard disk was measured.

Repairs and moves already take credits by bytes, and get an eighth of the window beside clients. They still fetch in the order of their keys, and not in that of the source's disk.
