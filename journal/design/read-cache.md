# The cache of file bytes

**Problem.** A mount kept 48 MiB and a node 64 MiB. Each job fetched its reference files again, and skewed reads of 512 MiB were at 1.11 times the release against a target of 3.

## Memory

| Option | Result |
|---|---|
| A larger limit for the cache on the heap | Not built: the collector lets the heap grow to 1.5 times the live bytes, and returns memory late. |
| Keeping the fetch's own buffer, in a larger arena | Not built: evicting small entries frees no huge page. It would save one copy. |
| `MADV_FREE` | Not built: each use would have to detect and prevent the loss of each page. |
| **Copies in 4 MiB segments outside the heap, and polling of the available memory** | Exact accounting, and one package for mounts and nodes |

A fixed share of the available memory lets 300 mounts take nearly all of it. Each cache instead takes half of what would exceed a reserve without it, so N caches converge to one part in N + 1 each. That and the shrinking are tested with injected memory figures only. A stopped process cannot shrink.

## The first read of a file

The first read of a reference file looks like the only read of a stage's output. The first version cached both. The guess was that new memory costs 0.05 s per GiB, as it does for pages that were freed a moment ago. But this virtual machine returns free pages to its host, and their first use took **3.1 to 4.1 s per GiB**. The mount's CPU time for reading a new 1 GiB file rose from 2.3 to 5.7 s.

So a stream of a file that has changed in the last minute is only remembered, and cached when it is read again. Older files are cached at once, in at most 4 GiB, after which segments are reused and need no new pages. Reads of 2 GiB, on a loaded machine:

| Read | Fetched | Time | Mount's CPU time |
|---|---|---|---|
| A new file | 2 GiB, none cached | 2.9 s | 3.6 s |
| An older file, first | 2 GiB | 8.7 s; 4.7 s | 10.2 s; 5.8 s |
| The same, second | 0 | 1.8 s | 1.1 s |

A mapping of it then fetched nothing either. The second row is a regression on such machines, until the cache has stopped growing.

Reserving 256 MiB of addresses at a time, so that no `mmap` waits for those faults, gave 5.5 and 3.2 s against 4.7. That is within the noise, and it was dropped.

## Eviction

Resetting a segment's hits at its turn evicted the hottest one whenever all had been used. They are halved instead.

A node reads and verifies blocks of 64 KiB anyway, so it now caches the whole block of a short read at once. Longer reads are still cached the second time. The gain of this was not timed alone.

## Random reads of a file that fits

Skewed 16 KiB reads of 512 MiB stayed at 1.38 times the release. With four workers on one mount, 15% of the reads missed, and took 85% of the handler's time. They returned 1,001 MB and fetched 156 MB, where twice the returned bytes are allowed.

A miss now spends that allowance on its whole MiB, in the background, if the file fits in the streamed queue. The file is then cached after about 17,000 reads. Single runs of 3 s, at a load average of 45 to 60:

| Version | Reads | Fetched | Reads of over 0.25 ms |
|---|---|---|---|
| Before | 61,079 | 156 MB | 9,449 |
| Now | 41,782 | 584 MB | 3,344 |

The loaded machine showed no gain in reads per second (10,300 and 12,700 before, 10,800 and 10,100 now), because the load of 512 MiB took most of each run. The gain is in the round trips, and in all reads after the load.

The workers also waited 1.5 s of their 12 s for the cache's mutex, under which an `mmap` waited for the page faults of other segments. It now runs outside. The load rose to 185 during that comparison, so its gain alone is unknown.
