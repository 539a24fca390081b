# Snapshots, truncation and replica removal

## Problem

The log references payloads, so a long log keeps deleted files on disk. A short log causes snapshots. A snapshot must be installed atomically in bounded memory, beside splits and removals of other replicas on the same node.

## Truncation

The leader deletes up to its slowest member that made progress in the last 10 s, every 200 ms or 1 MiB. Followers copy the leader's truncated index from its messages, so truncation needs no log entry.

A suffix under 64 KiB without payloads is kept indefinitely. Without that rule, the one entry that each election appends would cost a returning node a snapshot of every range that it had led.

**What failed.** A snapshot in flight first replaced its member's position. A follower that was about to apply a split refused the offer because of the overlap, but the log had been truncated meanwhile, so it needed the snapshot after all. A snapshot now counts as an additional member.

## Installation

Only the last option was built.

| Option | Verdict |
|---|---|
| Erase the replica, then write in place | Unsafe. An erased replica forgets entries that it acknowledged, and may vote for a candidate that lacks them. |
| Ingest sstables | Writes each row once. But the payload references need batches before and after the ingestion, so a recovery marker is needed anyway. |
| Stage rows in the engine, commit a marker, move them | Chosen. It writes each row twice; payloads are written once. |

The receiver pulls pages during the sender's call, so a failure on either side ends the transfer without a session timeout. The sender pins the snapshot's payloads, because later entries may delete them. A failed transfer discards its staged rows, because the next snapshot has another index. Its payloads, which are nearly all the bytes of a data range, stay for the staging timeout of a minute, so the next transfer does not pull them again. A restart of the receiver loses them.

## Uninitialized replicas

Ignoring messages for an unknown range would make splits simpler. But a node that missed a split could then not vote in the right half, which would be unavailable with two of three nodes alive. An uninitialized replica therefore votes, and stores its term and vote under a key that splits never write.

## Removal

A voter becomes a learner before it is removed, so members that have not learned of the commit never need a destroyed replica's vote.

**What failed.** The tombstone first refused every replica ID below the `next_replica_id` of the descriptor that proved the removal. The random fault test found a node that had been added again in that descriptor, and that refused its new replica indefinitely. A tombstone now refuses only the removed ID and lower ones.

## A payload that was pulled twice

`TestInterruptedSnapshotPullsNoPayloadTwice` (removed in 42997ad) failed about once in 100 to 300 runs. When one pull of a page failed, the pins of the others
ended before they were given a staging timeout, and a collection at that instant freed them. A temporary sleep in that gap made the test
fail 5 of 5 runs. With the timeout set right after each pull, the same sleep failed none of 5.
