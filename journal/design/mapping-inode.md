# A second inode for mappings

**Problem.** The kernel zeroes or discards an inode's cached pages after the replies to truncations, copies, direct writes and attribute requests, at a time that the mount cannot see. With dirty pages on that inode, each of those lost stores or left stale ones (N15, N16, N21, N31, N35, K14), and each fix needed another: stable sizes, held writebacks, splice barriers, deferred copies.

**Decision.** `FOPEN_PASSTHROUGH` with `FOPEN_DIRECT_IO` sends only `mmap` to a backing file. That file is an inode on a private FUSE connection, which none of those replies reaches (`mount/mapping`). Writable shared mappings therefore need Linux 6.12, which accepts an `O_PATH` descriptor as the backing file. Keeping the old code for 6.6 to 6.11 would have kept its losses.

| Question | Choice | Rejected |
|---|---|---|
| Its size | Rounded up to a page, unbounded after a growth or an expiry, and lowered again when a page beyond the end is requested. Twelve probes of `MAP_POPULATE`, `mlock` and `madvise` past the end took at most 0.02 s and 34 reads. | Always unbounded: `mlock` repeats its failed read forever, and private copies of truncated pages stay mapped. Always exact: a notification for each append. |
| Which pages a change has replaced | A fingerprint of each cached page's extents. `chmod`, `link` and `utime` keep all pages. | Ranges in the notifications change the wire format, and an expiry loses them. |
| Updating a page that may be dirty | `FUSE_NOTIFY_STORE` of the changed bytes. `FUSE_NOTIFY_RETRIEVE` decides a byte that a concurrent writeback shows with its former value. | A drop loses the bytes of a direct read that has pinned the page. `pwrite` needs the inode lock, which `msync` holds while it waits for other mounts. |
| Flushing the stores before a call | An open and a close of the backing file | `sync_file_range` does not wait for FUSE writebacks before Linux 6.16. `fsync` consumes the error. |
| Hundreds of dirty files at an expiry (T138) | The writeback starts at the first missed renewal, and several threads drop a large file. The drop of a read-only file starts early by its estimated duration. | An early drop of writable files lost asynchronous reads into them in 2 of 6 failovers. |

**Costs.**

- A splice uses the main inode's pages, and no request announces a store. So after a splice of a file that may have stores, the read gate stays closed for 250 ms, and each splice drops those pages first.
- A mount reads its own written pages once more, to learn their fingerprints.
- The mount counts as a stacked filesystem, so only one overlayfs fits on top.
- `mmap` no longer drops pages, so the first-fault claim of a shared lock misses a page that another mapping has read since that lock.
- `sync_file_range` on the mount does not reach the second connection, and `syncfs` needs [a barrier](../bugs/u8-syncfs-skips-stores.md).
