# Verifying write delegations

## Problem

A grant needs six consecutive small writes to a file that nobody else uses. The simulation's shared files rarely gave one, so passing seeds said little about the protocol.

## The workload

Each stream is a new file, because a revoked file gets no grant for 10 s. It reuses the linearizability model of the shared files. The simulated build checkpoints after 16 records instead of a chunk, which keeps a seed near 1.2 s. 273 seeds had 660 grants, 411 checkpoints, 405 returns and 242 revocations.

What did not work at first:

- **Undecided histories.** One seed in 220 exceeded the search limit, mostly without any unknown outcome. Stats piled up behind one slow call, and sequential writes raced with appends for the same units. A stream now has at most four side calls, and no such race.
- **Privilege bits.** I expected `chmod u+s` by another client to catch a delegation that omits them. It cannot: `chmod` changes `ctime`, which revokes anyway. The requirement matters only when root writes to a setuid file and a user then writes through the same mount.
- **Lost locks.** A pause or a partition that expires a session ends its delegations long before. The workload therefore ends the session itself, as maintenance would.
- **Changed voters.** A history shows them only after two more faults, so a monitor inspects the replicas.

Each of the 15 planted bugs but one was caught within 50 seeds. `record-not-synced` took 236, presumably because Raft's syncs soon cover the records too. With erasure coding and larger clusters, the latest first seed was 207.

## What 20,000 seeds found

None had a lost or repeated delegated write.

| Symptom | Cause |
|---|---|
| fsck found a divergent replica | After a read error in apply, a worker ran one more round before the host stopped. It applied the next entries, and their index covered the failed one. |
| The holder panicked in a read | It sliced an inline extent whose data the scan had omitted. |
| A node with one flipped bit never returned | An automatic compaction failed forever, and starved the manual one that `Close` waited for. |
| Virtual time stopped | `wal.Append` spun while a durable frame was still in the queue. |
| A resumed node stayed drained | The request of a drain that had timed out arrived after that of the resume. |
| A node discarded its store after a power loss | Probably the unsynced directory entry of a parity file or a new manifest. Both are now synced. |
| `panic: overflow` | The patched runtime allowed map tables above Go's limit. |

## Memory of 256 streams

With 64 KiB writes the mount peaked at 267 to 296 MiB: records, stacks and other heap times 1.5 for the collector, about 80 MiB of buffers outside the heap, and 29 MiB of program.

| Change, cumulative | Peak, MiB |
|---|---|
| Charge the staging budget for a buffer's capacity | 258 to 262 on a loaded machine, 277 to 294 on a less loaded one |
| Stage at most 20 MiB of checkpoints at once | 237 to 240 |
| 64 instead of 80 MiB of records (not kept: it shortens checkpoints) | 227 to 254 |

## Delays, in virtual time

With one of three nodes crashed or isolated, the longest 16 KiB write of a stream at 10 MB/s takes 2 ms. At 160 MB/s it took 500 to 610 ms in four of six cases: checkpoints wait for the failover of their ranges, and the holder's 12 MiB fill first. The bound of 50 ms therefore holds only for a stream that writes less than that during a failover. A stat and a read of 7 MiB take 9 ms after the holder's crash.

## Power loss

Three nodes and a mount ran on four machines. 24 writers of 100 B to 1 MiB recorded each acknowledgement on a disk that kept its data. All four machines lost power together, three times, with 21 to 24 delegations open. All 13,445 acknowledged writes were there afterwards, and 20 unacknowledged ones, each whole.
