// Package mount serves an fs.FileSystem through FUSE.
//
// Package fs holds every POSIX rule. This package only translates requests, and
// prevents the kernel from weakening what fs promises. Every file uses direct I/O
// (but see sizecache/bufferedread.go) and every attribute timeout is zero, which leaves five
// kinds of kernel state:
//
//   - The kernel splits a large read or write into several requests. The first
//     request recovers the whole call (package caller), and commits it or opens
//     its snapshot. See package transfer.
//   - The kernel uses its cached file size, and splices its cached pages, without
//     a request. See the packages sizecache and readgate.
//   - Mappings and execve use the pages of a second inode, which has every dirty
//     page. See package mapping, and sharedmemory.go.
//   - The kernel decides some renames from the identity of its own inodes, so
//     every name gets its own node ID. It also assumes that a call
//     removed the directory that it looked up, and resolves ".." by itself. See
//     package dentry, and package entrygrant for the entries that get a timeout.
//   - The kernel checks permissions against its cached mode and owner. See
//     permissions.go and credentials.go.
//
// # What the kernel holds
//
// For the main inode, from fs/fuse/file.c, dir.c and inode.c. To drop or zero a page, the kernel waits for its lock.
//
//	Request          Held until the reply          After the reply
//	page READ        the locks of its pages        lowers the size if it was short and nothing intervened
//	direct READ      pins on the buffer's pages    fills those pages, even if they have been dropped
//	direct WRITE     the inode lock, shared        drops the written pages, as before the request,
//	                 unless it appends or extends  and raises the size
//	GETATTR, LOOKUP  for lseek, the inode lock     unless outdated, sets the size, and then zeroes beyond it
//	SETATTR          the inode lock                sets the size, zeroes beyond it, and drops every page
//	FALLOCATE        the inode lock                raises the size, and zeroes or drops the hole
//	COPY_FILE_RANGE  the inode lock                drops every page that the range touches
//	FSYNC            the inode lock                nothing
//
// # What the mount waits for
//
// Each entry waits only for those above it, so that no reply waits for something that needs it.
// The packages mapping and sizecache list the order of their own steps.
//
//  1. An expiry, of either inode, waits for nothing that needs the cluster.
//  2. A commit waits for the cluster.
//  3. A page read of a mapping inode waits for commits, and an update of that inode for its page reads.
//  4. A page read of a main inode waits for such an update. While it waits for anything below, no drop waits for it.
//  5. A refresh of a main inode waits for its page reads, and for its inode lock. An expiry replaces a slow one.
//  6. A writeback for msync waits for the refreshes of other mounts, and a flush of the stores for msync.
//  7. A call at the read gate, and every other request, can wait for all of those, and for the memory of its caller.
//
// Lock order: the mutex of a transaction, then sizecache.Cache.mutex or the locks of package mapping, which
// never nest in each other, except that the first page read of a writable mapping drops the main inodes' pages.
// No lock is held while the memory of a caller is read, because that memory can be mapped from this mount.
package mount
