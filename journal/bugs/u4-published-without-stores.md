# U4: `rename` and `link` published a file without its mapped stores

**Found by** an independent test. A program filled a mapping and renamed the file, as with `numpy.memmap` and `os.rename`. Another mount read zeros at the new name. If the program exited during an outage, they stayed zeros, and no call failed.

**Cause.** Only calls that use a file's bytes flushed its stores. A failed writeback was reported only through a descriptor, and the `close` of an exiting process counted as that report.

**Fix** (`mount/publishstores.go`). `rename`, `link`, `chmod`, `chown`, `setxattr` and `chattr +i` first commit the stores and wait for the other mounts. After a loss they fail, until `fsync` or `msync` has reported it, or the file has been truncated to 0 bytes or deleted. Their own failure clears nothing, so a repeated `mv` fails again.

The rename of a directory must find the files below it, but a file does not know its directories, and other mounts can move or link it. It therefore flushes all writable files of the mount. If one has failed, or that takes over 20 ms, it also searches the tree, and ends with whichever finishes first. An unrelated file thus neither fails the rename nor delays it beyond the search.

**Rejected.**

- The node table's path of each file. It is outdated after a remote rename, lacks other links, and ends when the kernel forgets a closed file.
- A mark in the inode, which other mounts would see and which would survive the mount. No request announces the first store, so every `O_RDWR` mapping would need the mark, at a commit each. A killed mount would then leave intact files that cannot be renamed.

**Cost.** While the mount has a writable mapping, a rename reads its entry once more, and the rename of a directory flushes each such file. With 500 mapped files, the latter took 42 ms instead of 5. While it remembers a loss, each rename of a directory lists that tree.

**Tests.** `TestPublishingCallsCommitStoresFirst`, `TestPublishingCallsKeepFailingAfterLostStores`, `TestLostStoresStopBlockingARename`. The helper `reconnect` of the older tests probed the connection with `chmod`, which now fails after their lost stores, and uses `utimensat` instead.

## A marker file, or a rename on another mount

No call of the writer's mount concerns the file then. So an `open` for reading on any other client makes that mount flush it, by the [cache request of U51](u51-write-observed-elsewhere.md). The count of that fix is the rejected mark, except that a stale one fails nothing.

The first design made the opener commit a change, and the mapper flush in its refresh. Read-only credentials cannot commit. And a flush waits for an `msync` before Linux 6.16, which waits for the refresh of the other mount, so two mappers could deadlock.

**Cost.** Such an open takes three more round trips, and waits for the flush. Beside continuous random stores to 64 MiB, on a busy machine, that took up to 12 s (T404, one run). `open_waits_for_continuous_stores.py` is its expected failure. With 256 MiB its longest open took 16.5 s, and the `msync` of the mapper 7.3 s (one run). No way was found to narrow the wait to the stores before the open. By reading, the flush already ends with the pages that were dirty at its start, and the writebacks in progress. But such stores keep nearly every page dirty, and nothing tells the earlier bytes of a page from the later ones.

**What remains.**

- A descriptor that was opened before the stores. Each of its reads would need the request.
- A mapper that is cut off or stopped until its subscription ends. To wait for its session would stall opens for 15 s after the failure of one machine, where 2 s are promised.
- A failed writeback. The opener could be told, but only until the mapper closes the file.

**Tests.** `TestOpenElsewhereCommitsStoresFirst`, `TestOpenWaitsForTheFlushOfAWritableCacheAcrossLeaders`. `TestEarlierDescriptorElsewhereReadsUnsyncedStores`, `TestOpenElsewhereOmitsNoStoreOfAnIsolatedMount` and `TestOpenElsewhereReportsAFailedWriteback` are expected failures.

## Why no design covers a cut-off mapper

A review rejected this proof for a mount that is only stopped, because its guard still runs and takes the writebacks. That case stays open. The proof assumes that an `open` with a majority of the nodes succeeds within some bound after the death of one mount, and that a store to a cached page waits for no other machine. The latter is the kernel's: `fuse_page_mkwrite` sends no request.

1. In run A, a mount maps a page with `O_RDWR`, loads it, and dies at time t. An `open` elsewhere must succeed by t plus the bound, and its read gives the committed bytes.
2. In run B, a program stores to that page just before t, and the mount is cut off, or frozen together with its guard, from t until after that bound. The program announces the file by another channel.
3. The store has sent nothing, so every other machine gets the same messages in both runs. The `open` and the read of run B therefore give the bytes without the store.

An error or an unbounded wait in B is also one in A, for every file that a dead mount had mapped with `O_RDWR`. A longer wait only moves the bound. The other two cases are not proved: a request for each read, and a result of the request, would cover them.
