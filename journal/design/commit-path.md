# Where a commit's time goes

## Problem

A small file is three commits, and 64 appenders wait for one each. The targets were 1.6 times the release for both. **They are missed.** With [the parallel marker](parallel-marker.md) and the group commit, an idle machine gave 1.13 times the release for appends, 0.92 for small files and 1.0 in one directory. With all changes below, and entries cached in the kernel, two runs there gave 19,200 and 20,400 appends/s, 2,196 and 2,251 files/s, and 641 and 617 in one directory. Earlier runs of the release gave 15,700, 2,067 and 582.

Figures not from that machine are from one that was shared, with a load of 30 to 300 on 32 cores. Alternating runs of one binary differed by a factor of two, so the changes were chosen by counts and traces.

## Changes

| Change | Evidence |
|---|---|
| Each caller of `SyncTo` waits on its own frame | With one lock, a caller whose frame was durable could wait behind the next sync. Not timed. |
| The markers are renamed without `os.Rename`'s `lstat` and without `Sprintf` | Those were 3.8% and 2.9% of the nodes' CPU time with one writer |
| The backing file of a new file is registered during its commit | Two LOOKUP requests, 0.4 ms in one trace, no longer follow the commit under the directory's lock |
| [Appends wait while others arrive](append-batching.md) | 21 commits instead of 40 in virtual time |

## What remains

With 32 writers a file took 4.3 ms of the nodes' CPU time, and a sync covered three appends. The leader needed 3.6 ms per commit, and a sync 1.1 ms.

| Part of the nodes' CPU time | Share |
|---|---|
| Apply, of which the engine's lookups are almost half | 24% |
| The log and the markers | 17% |
| Request handlers | 13% |
| The Go scheduler | 11% |
| Receiving and sending messages | 15% |

A trace of the system calls shows one thread running the reader, the handler, the Raft worker and the log's write in turn. The handovers between those goroutines therefore rarely wait for another thread, which explains why [inline rounds](small-write-latency.md#under-load) gained nothing. The marker's write does need one, and starts 60 to 110 µs after that of the log.

| Case | Calculated floor | From |
|---|---|---|
| Separate directories | 5,000 files/s | 32 writers; three commits of four messages (0.1 ms) and 1.5 syncs (0.8 ms with six busy nodes); 27 requests of 0.06 ms |
| One directory | 1,500 files/s | Four mounts; two commits with syncs of 0.52 ms, and six requests, under the kernel's lock |
| Appends | 49,000/s | 64 writers; one such commit and one request |

`tar -x` of 217 files as root makes 1,526 commits and 95 records for 1,589 calls that change something, and `rm -r` 245 commits for 242. Each such call must be durable when it returns, so only a faster commit helps them. In one pair of runs they took 24.4 and 5.9 s, against 32.5 and 5.9 s for the release.

## Not kept

- **Sixteen idle FUSE readers after a short write.** 20,900 and 18,300 appends/s on the idle machine, which is no gain.
- **Caching values with short data for apply.** Access records have no data, so they are cached already. Lookups are about as large a part of apply with one writer as with 32, so the misses are probably new keys.
- **No mapping inode for a write-only CREATE.** The kernel fails that open with `EIO` if another thread's passthrough open of the new name overtakes it.
- **Decoding a command and reading its keys while it replicates.** By the profiles it would save 65 to 130 µs per commit.
