# Mappings and the page cache

## Problem

Direct I/O keeps `read` fresh, but mappings, programs and `sendfile` use the page cache, which a
write on another mount does not reach.

## Options

| Option | Verdict |
|---|---|
| Refuse shared mappings | Not built. It breaks read-only users too, such as Java's `FileChannel.map`. |
| Rely on the kernel's check of mtime | A mapping stays stale until somebody stats the file. Without the watch, `TestMappingFollowsRemoteWrite` times out. |
| Watch the inode from the first page read to the last close, and drop the pages on each change | Chosen. Files that are only read and written cost nothing. |
| Also keep a copy of each page, and write back only the changed bytes | Not built. It doubles the memory of every mapping, to help programs that would still have no coherent memory. |

## Dirty pages

A mapping's own writeback changes the inode, and so triggers the watch. The kernel's invalidation then
writes each remaining dirty page by itself, one commit per 4 KiB: `msync` of 32 MiB after an earlier
partial `msync` took 24 s, against 0.08 s without it. The mount now calls `sync_file_range` on the
file first, and the same case takes 0.18 s (shared machine, load about 50). Skipping the invalidation
for the mount's own writebacks would be cheaper still, but needs proof that no other write came between.
