# An extent map with immutable sources

## The problem

A write of any size must become visible at once, while its bytes spread over many ranges. The starting design
kept timestamped patches on each chunk key, a coverage set at the inode, and a list of unresolved commits that
every read had to carry. Collecting versions needed a watermark from the inode.

## Options

| | Coverage and chunk versions | Extent map and sources |
|---|---|---|
| A read needs | a timestamp, the coverage, the unresolved commits, and a replica that is current at that timestamp | the extents of its span, then any replica |
| A cached chunk | is invalid after a commit to that chunk | is never invalid |
| A large append | is conditional on the size, with a second mechanism after a conflict | stages anywhere, and the commit places it |
| Old bytes | are merged below a watermark | are deleted once no extent references them |
| Truncate | clips one interval | visits each displaced extent |

Only the extent map was built, so this comparison is by reasoning. It removes three mechanisms, and its price is
the last row. Sequential writes join into one extent, 64 writes at a time
([extent-tombstones.md](extent-tombstones.md)), so a 4 GiB file of 4 MiB writes has 16.

## Decisions within it

**Freeing a partly overwritten intent.** The first plan recorded each released interval on the intent, and deleted
the intent when the intervals covered it. It was dropped before it ran. The update gives the intent a newer
timestamp than its commit record, which is how a late duplicate is recognized, so a release that overtook the
resolution would have had live bytes deleted. It also costs one conditional commit in a data range for each small
overwrite. Maintenance now asks the extent map whether anything still references the intent. That answer never
changes back, so deletions need no condition and intents are never modified.

**Long reads.** A fixed retention time either fails a slow 2 GiB read or delays space for minutes. Dead intents
are kept for 5 s, and a view that lives for 1 s writes a renewed lease key. Each view has its own key with its
snapshot's timestamp: one shared key would let overlapping readers block collection forever. fsck needs no lease,
because it reads the current bytes of the intervals in its snapshot.

**A fold backlog.** Staging small writes whenever folding is behind would add load to an overloaded cluster and
leave slivers. A condition on the header refuses inline writes above 32 MiB or 65,536 extents. The writer polls with
reads, and stages only after 1 s.

**The inline threshold** is 128 KiB, so that four files in five need no data range. The latencies do not settle
it. Milliseconds per sequential write, two alternating runs:

| Write | Inline | Staged |
|---|---|---|
| 16 KiB | 3.6, 4.7 | 5.3, 11.2 |
| 64 KiB | 4.2, 10.8 | 5.4, 7.7 |
| 128 KiB | 5.3, 10.5 | 13.2, 12.5 |

Inline streams ended as intents of 0.4 to 1 MiB, and staged ones as one intent per write. A first run showed
inline 128 KiB writes three to five times slower than staged ones. It had used the test cluster's minimal engine
cache, and the profile was all flushes and compactions. Inline bytes are written several times, so repeat this on
an idle machine with many writers, where a lower threshold for large files may win.

## Measurements

`go test -run '^$' -bench . ./internal/fs/content`: three nodes in one process, one disk, an in-memory network
without TLS. The 32-core machine was shared and had a load average of 40 to 185, so these are lower bounds. The
first column used the minimal engine cache at a load of about 50, the second the default cache at about 150.

| | First run | Second run |
|---|---|---|
| One writer, 4 MiB writes | 248 MB/s | 92 MB/s |
| One writer, 64 MiB writes | 325 MB/s | 196 MB/s |
| One reader, 32 KiB, 1 MiB and 4 MiB calls | 1.5, 1.6, 1.4 GB/s | 0.68, 0.79, 0.85 GB/s |
| 256 appenders of 100 bytes | 13,900/s | 7,500/s |
| Fold of one file, 100-byte extents | 174,000/s | 178,000/s |
| Fold of one file, 16 KiB extents | 79 MB/s | 50 MB/s |
| Truncate of 1, 1,000 and 10,000 extents | 1.4, 18, 108 ms | 16, 38, 181 ms |
| Deleting 1 GiB of intents, after the retention time | 0.25 s | 0.28 s |

Appends are bound by applying commands, about 38 µs each, and not by folding. A fold reads, stages and commits one
page at a time, and its rate is the limit for small writes to one file. Truncate costs 10 to 20 µs per extent in
one log entry, which a heavily fragmented file will notice. `nereid write` of 1 GiB peaked at 56 MiB of memory.

## Do the tests see bugs?

Fourteen bugs were planted one at a time: settling without the mark guard, ignoring the commit record, keeping a
late duplicate, unmarking a late duplicate, staging without the absence guard, no heartbeats, no view lease, no
retention, a fold that overwrites newer bytes, a reused source offset, deleting a partly live intent, an unguarded
unmarking of the header, restarting a view after delivery, and no merges. Thirteen failed a test. The missing
absence guard passed, so `TestLateDuplicateOfLiveIntentChangesNothing` was added, and it fails.
