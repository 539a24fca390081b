# An epoch orders opens and unlinks

**Problem.** `open` commits nothing, yet an unlinked file must stay usable on every client that has it open.
Before it deletes an inode, a node has to know that every live session has closed or pinned whatever it opened
before the unlink. There may be 2,000 sessions and 1,000 nodes that reclaim.

**Options.** The first three were rejected by reasoning, not by measurement.

1. Pin at every open. That is two commits for each file read, and a hot reference file becomes a hot key.
2. A heartbeat carries a timestamp, which the node compares with that of the unlink. They come from different
   ranges, so safety would depend on clock offsets.
3. Each node reads all heartbeats after it sees an orphan, and waits until each has changed twice. This is safe,
   but it costs nodes × sessions: 2 million rows a second at the design size.
4. One epoch key. Its leader reads the heartbeats once a second, and publishes the lowest epoch that all have
   passed. A node that reclaims reads that one key. Chosen.

**The epoch is also the clock for expiry.** A session expires when the last epoch that it read is 11 behind. The
epoch advances only after every session group was read, so an outage does not count. A timer in the leader's
memory was the first design. It restarts at each failover, so a dead client's locks would survive for as long as
failovers kept coming (`TestSessionsSurviveRepeatedFailovers`).

**Details that mattered.**

- A pin round waits 0.5 s after it reads the epoch. A file that is closed by then costs no commit.
- An open that sees no link may come after every session has passed the unlink, so it pins at once and reads again.
- A pinned orphan is unmarked, and remembers that it was passed. It costs nothing while it is open, and the last
  close does not wait for another epoch. Every unlink resets that flag, or a linked `O_TMPFILE` would be deleted
  under a reader.
- A pin is anchored at its session, not at its inode. Anchored at an unavailable inode, it would leave a lock on the
  heartbeat key, and the session could neither renew nor expire. [A later change](pins-at-scale.md) removed the distributed transaction.
- Each kind of work scans the work index itself. With one shared scan, a backlog of orphans would slow the epoch, and
  with it the expiry of sessions.
- Pins are one transaction per inode, 32 at a time. In a batch, one unavailable range would fail the others.

**Measured** in a simulated cluster of three nodes, in virtual time; minimum, median and maximum of 20 trials.

| From | To | 22 sessions | 2,022 sessions |
|---|---|---|---|
| unlink of a closed file | inode deleted | 4.7, 5.0, 5.6 s | 4.6, 5.1, 5.5 s |
| last close of an unlinked file | inode deleted | 0.3, 1.1, 2.0 s | 0.1, 1.1, 2.1 s |
| crash of a lock holder | lock granted to a waiter | 10.0, 11.0, 11.0 s | 9.5, 10.5, 11.5 s |

The 2,000 idle sessions sent 2,001 requests a second, half of them commits, and none expired. The bytes of a
deleted inode are freed later, after the retention time of released extents.

**Cost.** One silent client delays all reclamation until it expires.

**Planted bugs.** Each of these was planted alone, and a test of `internal/fs` failed: reclaiming after a delay
without waiting for the sessions; a delay of no epochs; no pin for an open that sees no link; ignoring a pin; keeping the
passed flag across an unlink; expiry without the condition on the heartbeat; a pin without the condition on the session;
no fence; ancestors read outside the transaction; `rmdir` that keeps the parent field; a listing without its hold; an
error from unconfirmed reads; an error from a guess. Deleting without the condition on the orphan record's version
passed at first, and `TestWaitForAnEarlierUnlinkDoesNotCoverALaterOne` was added for it.

**A live client that cannot pin** used to delay all reclamation too, for as long as its file's range was unreachable. While
its round lags, its heartbeat now lists the unpinned inodes with an epoch, and the leader publishes their union in a key
beside the epoch. A list stays true for its epoch, so late duplicates and stale keys are harmless. It is 12 intervals in the
heartbeat's fields, because a read-only client may store no bytes. The safe epoch remains, so that intervals which merely
span another file cannot starve it while their client makes progress.

**Batches.** 400,000 synthetic orphans without extents were written to one range of three in-process nodes. The machine's
load was 50 to 130 on 32 cores, and the process got one to three cores, so the rates are only lower bounds. One run each:

| Change | Log entries per orphan | Reclaimed |
|---|---|---|
| One read and one commit for each | 1.02 | 150,000 in 119 s |
| 64 in one read and one transaction | 0.016 | 334,000 in 96 s |
| A timeout for each batch instead of 5 s for a whole scan, twice the rows per scan, and an unrelated change that scans only led ranges | 0.016 | All in 98 s, the last 157,000 in 10 s |

20,000 a second was not shown. Of the last run's 116 s of CPU time, apply took 48 s on the three replicas together, with the creations. The
leader's scans took 14 s, its reads 4 s, and the reclaimer itself 2.5 s. Only that last part could move to other nodes, so the leader still reclaims all
orphans of its range. The next step is the scan, which reads each waiting orphan again.

**Against 20,000 deletions/s.** One run had three nodes on four busy cores. `nereid rm -r` of 300,000 mostly empty files in 3,000 directories reached 8,800/s, and left 186,000 orphans, which took about 12 s and 37 s of CPU time. An orphan therefore costs about 200 µs on all replicas together, and its unlink about 300 µs. By calculation, 20,000/s need four cores of a cluster for reclamation; that rate was not reached here. A node spent half of its time applying commands and 18% scanning the work index. The orphans of one directory are in one range, which applies serially, so reclaiming them from several nodes was not tried.
