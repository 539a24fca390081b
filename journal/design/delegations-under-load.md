# Delegations under load (G7, G8)

## Problem

480 streams in one directory stalled for 35 s. Most never got a delegation, so their bytes went through one Raft group, which made the next grant less likely. With 8 GiB nodes, 41 of 140 streams got one.

Each of these took slowness for idleness or failure:

| Timer | Now |
|---|---|
| An unused log closed after 1 s, also during the write that preceded its grant. Each miss doubled the writes required. | It closes after 1 s without a write in progress. A small write waits for a log that is opening. |
| A holder was idle 1 s after it had sent its last record | 1 s after its last write has ended |
| A write left for the ordinary path after 1 s without a checkpoint | Only while a call of the client keeps failing |
| A log failed after 1 s without a quorum | Only if two nodes are unreachable, refuse, or have answered nothing for 5 s |
| A slow node of the log caused a return | A change of the log, at a checkpoint, at most every 10 s |
| The log's leader revoked after 5 s without an append | Keepalives, which take no credit and overtake queued records |
| The inode's leader revoked after 15 s without a checkpoint | Only if the log is closed |
| A `stat` revoked after 0.5 s without the log's tail | After 5 s while all three nodes are reachable. That still is a fixed timer. |
| A move revoked after 1 s | If the holder still sends records, or after 10 s |
| Each of the last four revocations barred the file for 10 s | Only a conflict does |

## Choices

- **A change of the log is a return and a grant in one entry.** The alternative keeps the delegation's ID and sequence numbers and swaps its log. A revoker that has fenced the old log must then be told from one of the new log, even if no record was committed in between. A new ID does that already, and the outcome, the fence and the model stay as they were. The writer waits for one opening and one checkpoint. The commit touches the header even without records, or the file's version would go back at the next return.
- **The early log belongs to its inode.** A pool of logs without an anchor would save nothing more for a write of 64 KiB, whose log opens during the first write. It would block moves while idle, and the sweeper could not settle such a log. Not built. I also rejected opening a log whenever a write is slow: small files would then add two entries each to an overload.
- **The inline limit aborts in the log.** A plain refusal is wrong, because a duplicate of the request could apply after the client has staged the bytes again. Waiting at the limit can deadlock: a waiting write may need a revocation, whose checkpoint is inline too. Writes below 32 KiB are not limited.
- **The leader picks the buffer limit,** instead of every stream starting small, so large disks behave as before. Each doubling needs twice the headroom. By calculation 7 GiB grant about 200 delegations. A limit never falls: the holder returns, and gets a smaller one.
- **A directory is busy** at 16 delegations, which any response reports, or if a client has closed none of its first eight files there. The second rule is needed because a job creates its files before it writes any. Hundreds of clients that each create one file at the same instant meet neither rule.

## Each change

12 nodes of 0.35 cores, 12 mounts and 240 streams of 128 KiB, until 640 MiB are written. The variants alternated, on a machine with a load of about 50 on 32 cores, so only large differences in the rates count.

| | Streams delegated in the second half | MB/s, whole run | Longest write, s |
|---|---|---|---|
| c351041, one run | 0% | 27 | 9.5 |
| Only the timers above | 98, 93, 83% | 52, 96, 111 | 3.8, 4.7, 2.2 |
| All but spreading | 100% | 125, 164, 177 | 1.4, 1.5, 1.6 |
| All but the early log | 100% | 177, 174, 133 | 1.9, 2.3, 2.2 |
| All but the inline limit | 100% | 216, 214, 195 | 1.4, 1.7, 1.9 |
| All | 100% | 219, 234, 175 | 1.4, 1.4, 1.5 |

The variants include the receiver's credits, which c351041 lacks. The inline limit gains nothing measurable once the inodes spread. With `--node-capacity 8GiB`, all 140 streams of 28 mounts held a delegation for the whole run.

## Cost

256 streams in one mount peaked at 237 to 262 MiB, against 235 to 252 at c351041, and the test allows 256. The program is 5 MiB larger, and presumably the record buffer is full more often. A lower target for the collector changed nothing, because the live heap sets its limit. A buffer of 64 MiB instead of 80 gave 233 to 252. Checkpoints come early above 56 MiB, instead of 60.
