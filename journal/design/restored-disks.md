# Restored files and disk snapshots

## Problem

Three nodes: node 2 is down during a write, node 0 is restored from before it, and node 1 is down. Nodes 0 and 2 are a majority that has never seen the write. The [first check](node-identity.md) compared the inode and birth time of the store directory, so `tar` into that directory lost the write.

A node that suspects a restore waits for all of its peers. A false suspicion is therefore harmless only while every peer is alive.

## Recognizing restored files

Only the last option was built.

| Option | Verdict |
|---|---|
| The inodes of all files | `cp -a` and `rsync --inplace` keep them. |
| The change times of all files, stored at a clean stop | Says nothing after a crash. |
| A change time later than the node's last sign of life | `chown -R`, `chmod` and hard links look exactly like `rsync -a --inplace`. With one peer dead, they would stop the cluster. It also needs a tolerance, and a fast restore fits into it. |
| A file that is replaced on a timer, and holds its own inode | Misses a backup from the last period, and hard links restore it. |
| An empty directory whose name holds its own inode and birth time, and the end of the write-ahead log | Chosen. Tools overwrite content and create or delete names, but they do not rename an existing inode back. It needs no clock. |

A sync of the log renames this marker before it reports success, unless the last rename is under 1 ms old. A task catches up and syncs the name every 200 ms.

`TestRestoredFilesLoseNoWrite` runs 15 ways of restoring, from a stopped and from a running node. Without the marker, 22 of the 30 fail. The other eight restore only payloads, or leave the newer log segments in place.

### Cost

One rename took 25 to 36 µs at the median and 97 to 274 µs at the 99th percentile, on ext4 with and without a journal, idle and beside a loop of `fsync` (a busy machine, timed from Python). Six nodes on one 32-core machine, four alternating runs of each:

| Median (range) | Before | With the marker and the log floors |
|---|---|---|
| 4 KiB write, p50 in ms | 1.30 (1.25 to 1.39) | 1.40 (1.33 to 1.46) |
| Small files per second | 2,420 (1,868 to 2,693) | 2,150 (1,406 to 2,507) |
| Handoff, 64 workers, 16 KiB, MB/s | 82 (66 to 95) | 88 (75 to 93) |
| Handoff, 8 workers, 4 MiB, MB/s | 541 (501 to 552) | 540 (459 to 561) |

The write is 8% slower, which is more than one rename explains. The other differences are within the noise. An interval of 10 ms, or a rename on another goroutine, would remove the cost. I kept 1 ms, because a script can back up, write and kill within 10 ms.

## Snapshots of a block device

A snapshot keeps every inode. If it is of the whole machine, the restored node is in exactly the state of one that lost power at that moment, and node 2 has seen the same in both histories. Serving is wrong in one and required in the other, so no design gives both.

### Withholding the vote

Commit 21aeb2a withholds the vote of a restarted replica while it forms a quorum with voters that have not answered since the start. Commit 1c9d52f removes it.

| | Withheld | Not withheld |
|---|---|---|
| A snapshot, while its only witness is down | No leader until the witness returns | The write is lost |
| Orders of crashes after which two live nodes of three serve | 0 of 6 | 6 of 6 |
| Simulation seeds that fail, of 200 | 20 | 0 |

It breaks "any live majority serves", so it lost. Every node of the simulation returns, and I had expected it to pass there. But a node that returns under a new ID never answers for the old one. Even the intended case ended without a leader: the witness had restarted too, and the stale node stopped before it answered.

Narrower conditions were not built, because each has the same counterexample:

| Withhold only if | Why not |
|---|---|
| The third node was already down when the disk was last written | That is also one dead node, a power loss, and a node that does not start again. |
| The node was down for long | A snapshot's age and an outage's length are the same number. |
| Less than a timeout has passed | It delays every such restart and guarantees nothing. |

### What keeps both

Evidence from outside the snapshot costs no availability. A second marker in `--marker-directory` follows the log once a second. A snapshot of the data disk alone, which is what LVM, ZFS and cloud volumes take, is then handled like restored files. So is an original directory that starts again after a move. An absent second marker proves nothing, so reinstalling the system's disk raises no suspicion.

## The last writes before a crash

Waiting for all peers was not enough. A peer stores a [write counter](write-counter.md) up to 100 ms late. The gap was also wider than documented: a leader acknowledges a commit before any follower has learned the counter of the leader's own sync. Storing counters with each append would not have closed that.

The peer does have the entry. A starting node now asks its peers where their logs end, and votes as if it had the longest of them until its own is as long. This costs one call per peer at a start, and nothing per write. A copy keeps these floors unconditionally. An original keeps one for at most 3 s, and only while its holder is heard, because that peer may be unable to win.

My first version delayed the replicas until the positions had arrived. An existing test with a one-way partition failed, because the start then took 1.5 s. A restarted node withholds its votes for 0.7 s anyway, so an original now fetches the positions meanwhile.

## What remains

- A snapshot that includes both markers, while every witness is down.
- With every witness down too, a restore that leaves the marker's inode alone and lacks only writes that the marker trails: those within 1 ms after its last rename, or 0.2 s before a power loss.
- On a filesystem without birth times, a marker that is deleted and restored can get its old inode number.
