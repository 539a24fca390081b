# T221: a cached page hides a writable mapping

Open. A program that has tried an exclusive record lock and then taken a shared one claims the file's shared memory at its first
fault in a writable mapping. With the mapping inode, `mmap` drops no pages. Once a read-only mapping has cached a page, neither a
writable `mmap` nor its faults and stores send a request. These options were rejected by reasoning, and not built.

| Option | Verdict |
|---|---|
| Claim at every fault, also a read-only one | Complete, but programs that lock this way and only read, as for a shared cache file, would get `SIGBUS` on every mount but one. |
| Poll the mappings of the process, or drop the page again after a delay | It only shortens the time without shared memory. |
| Claim at the first writeback | Too late: LMDB never syncs its lock file, and commits to another file. |
