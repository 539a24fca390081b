// Package mount serves an fs.FileSystem through FUSE.
//
// Package fs holds every POSIX rule. This package only translates requests, and
// prevents the kernel from weakening what fs promises. Every file uses direct I/O
// (but see bufferedread.go) and every kernel timeout is zero, which leaves five
// kinds of kernel state:
//
//   - The kernel splits a large read or write into several requests. The first
//     request recovers the whole call (package caller), and commits it or opens
//     its snapshot. See package transfer.
//   - The kernel uses its cached file size without a request. See kernelcache.go and sizereply.go.
//   - The kernel decides some renames from the identity of its own inodes, so
//     every name gets its own node ID. See nodes.go. It also assumes that a call
//     removed the directory that it looked up, and resolves ".." by itself. See
//     victim.go and ascent.go.
//   - The kernel checks permissions against its cached mode and owner. See
//     permissions.go, credentials.go, and for the cost, pathwalk.go.
//   - Mappings, exec and sendfile use the page cache. See kernelcache.go, and
//     for stores to a mapping, writeback.go, stablesize.go and sharedmemory.go.
//
// # What the kernel holds
//
// From fs/fuse/file.c, dir.c and inode.c, and mm/truncate.c. "Drops" writes a dirty page back first, and "discards" does not.
//
//	Request            Held until the reply             After the reply
//	page READ          the locks of its pages           lowers the size if it was short and nothing intervened
//	writeback          a background slot; the pages,    records an error for the whole inode
//	                   often the caller's mmap_lock
//	direct READ        pins on the buffer's pages       fills those pages, even if they have been dropped
//	direct WRITE       the inode lock                   raises the size, and drops the written pages
//	GETATTR, LOOKUP    for lseek, the inode lock        unless outdated, sets the size, and then
//	                                                    discards and zeroes beyond it, without a lock
//	SETATTR            the inode lock; if it truncates, sets the size, discards and zeroes beyond the
//	                   all writebacks are held back     lower of both sizes, and drops every page
//	FALLOCATE          the inode lock                   raises the size, and zeroes or discards the hole
//	COPY_FILE_RANGE    the inode lock                   discards every page that the range touches
//	FSYNC              the inode lock                   nothing
//
// An invalidation, and mmap under its mmap_lock, wait for the lock and the writeback of each page.
// A notification raises the size at once, and then waits for the lock of the last page.
//
// # What the mount waits for
//
// Each entry waits only for those above it, so that no reply waits for something that needs it:
//
//  1. An expiry waits for nothing that needs the cluster. See expiry.go.
//  2. A commit waits for the cluster, and for the memory of its caller.
//  3. A writeback waits for its commit, unless the node is expiring (heldwriteback.go). It waits for
//     other caches only while no refresh of its node is blocked. See writeback.go and inodestate.go.
//  4. A truncation waits for the caches of other nodes, unless they do the same for this one. See truncation.go.
//  5. A page read waits for the cluster, and beyond the end of the file, for a truncation.
//  6. A refresh holds kernelCache.refreshLock, and waits for pages. Its waits for the inode lock have a timeout.
//  7. Every other request can wait for a refresh of any node.
//
// Lock order: kernelCache.refreshLock, kernelCache.mutex, then the other mutexes. Only the first,
// and that of a transaction, are held during I/O.
// No lock is held while the memory of a caller is read, because that
// memory can be mapped from this mount.
package mount
