// Package mapping serves the pages that mmap and execve use, and commits the stores to them.
//
// The kernel zeroes or discards the cached pages of an inode after truncations, copies, direct writes
// and attribute replies, with any stores that they hold. So each open file has a second kernel inode,
// on a private FUSE connection, and FOPEN_PASSTHROUGH directs its mappings there. None of those calls
// reaches this mapping inode. All names of a file share it, and it has every dirty page of the mount.
//
// # Invariants
//
//  1. No cached page is older than a change that has returned. A change updates the pages whose
//     bytes differ (update.go). Before the writers stop waiting, all pages are dropped (expiry.go),
//     and they wait longer if that takes long (droptime.go).
//  2. A writeback commits exactly the bytes that programs have stored: the bytes that differ from the
//     mount's copy of their page, and lie within the file (pagecopy.go, writeback.go).
//  3. A page that can be dirty is updated in place, because a direct read may have pinned it as its
//     buffer. Only an expiry, a truncation of the page or a failed commit drops it. At the limit on
//     copies, those move to a local file instead (budget.go, spill.go). An expiry watches the pages that it drops (pinnedpages.go).
//  4. The size of the mapping inode is a multiple of the page length, so the kernel zeroes nothing,
//     and it covers the file. A page read beyond the file fails, which gives SIGBUS (size.go).
//  5. A call on the main inode sees the earlier stores. Its handler calls Server.FlushStores before it
//     uses the file, Server.UpdatePages after a change, and Server.ShowSize before it reveals a size.
//  6. No update replays a change over a store that follows a call which has revealed that change.
//     The handler of such a call calls Server.ShowChanges after its read. Another client makes a request instead (fs.WritableCache).
//
// # Waits
//
// Each entry waits only for those above it:
//
//  1. A commit waits for the cluster.
//  2. A writeback waits for its commit, unless pages are being dropped. It also waits for the caches
//     of other mounts, but only while no update of its file runs, because theirs can do the same.
//  3. An expiry waits for writebacks, and so for nothing that needs the cluster.
//  4. A page read waits for the commits of its pages, and for the cluster.
//  5. An update waits for page reads, commits, writebacks and drops. It never needs the inode lock.
//     A drop interrupts it, and waits only for the notifications and retrievals in progress.
//  6. msync holds the inode lock, and waits for the updates of other mounts. A flush waits for that lock.
//
// Lock order: mappedFile.updateSlot, sizeMutex, commitLock or copyBudget.spillMutex or retentionMutex, Server.mutex, mappedFile.mutex.
// See journal/design/mapping-inode.md.
package mapping
