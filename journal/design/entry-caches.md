# Four caches of directory entries, behind one lookup

**Problem.** A lease on a key, a lease on a directory's set of names, the subdirectory cache and the cache of speculative reads could each answer for an entry. A lookup, a path walk and a transaction each consulted a different subset in a different order, so the rule that makes an answer current was written three times.

**Change.** `metadataCache.findValue` consults all four, and says whether its answer is current, current at a version of the directory, or speculative.

**Gain of each.** Requests to nodes for 40 calls, in virtual time, in three runs of `go test ./internal/fs -v -run EachCacheSource`. For the last column, a temporary edit disabled that source alone.

| Source | Calls | With | Without |
|---|---|---|---|
| Lease on the key | `stat` of one path | 3, 3, 3 | 81, 81, 81 |
| Lease on the prefix | Lookups of new names in one directory | 2, 2, 2 | 40, 40, 40 |
| Subdirectories | Paths through 40 subdirectories, after their leases ended | 42, 41, 41 | 73, 69, 72 |
| Speculative reads | `unlink` of files whose leases ended | 40, 40, 40 | 80, 80, 80 |

Disabling any of the last three changed no other row, so none is a substitute for another, and all four stay.

**Not done.** The subdirectory entries could live in the LRU cache of speculative reads, with a version beside each. That saves one map, but a large listing would then evict the entries of the top directories, which are the ones that the cache exists for ([metadata-scale.md](metadata-scale.md)). This was rejected by reasoning, not measured.
