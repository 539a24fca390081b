# One round trip for a small file

The first read of a small file took three round trips: its entry, its attributes and its bytes. A trace of a repeated `import numpy` showed that prefetching and the speculative cache already hid most of the first two. The bytes cost one round trip per file at each start, because they were dropped with their lease, after about half a second.

| Change | Gain by itself |
|---|---|
| The node follows an unknown entry to its inode (`wire.Reference`), and adds the extents of a file of up to 32 KiB | A first read takes 1 request instead of 3 |
| The client keeps 32 MiB of expired extent windows, and a lease on the same header version takes one back | A later read takes 1 request instead of 2, and transfers no bytes |
| A prefetched window of entries predicts reads, as a listing does | 60 unlisted files take 8 or 9 requests, instead of at least one each |

Together they took the nodes' read requests during a repeated `import numpy` from 275 to 164. Those of `du` (438, 420) and `git status` (982, 999) did not change, because they read few files.

The referenced group is unknown when the read is sent, so no cache entry exists that an overtaking recall could delete. The client counts the recalls and its own finished writes by a hash of the group instead. The node omits the results if they are in another range, or would wait for a lock or revoke a delegation. The client then reads them as before.

Not built: listings validated by the directory's version. They would save one of the three round trips that `du` makes per directory. `fsck` repairs and range recovery also write entries, and it was not verified that they always change that version.
