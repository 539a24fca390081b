// Package mount serves an fs.FileSystem through FUSE.
//
// Package fs holds every POSIX rule. This package only translates requests, and
// prevents the kernel from weakening what fs promises. Every file uses direct I/O
// (but see bufferedread.go) and every kernel timeout is zero, which leaves five
// kinds of kernel state:
//
//   - The kernel splits a large read or write into several requests. The first
//     request recovers the whole call (package caller), and commits it or opens
//     its snapshot. See transfer.go and splitcall.go, and for AIO and io_uring,
//     asyncwrite.go and position.go.
//   - The kernel uses its cached file size without a request. See kernelcache.go and sizereply.go.
//   - The kernel decides some renames from the identity of its own inodes, so
//     every name gets its own node ID. See nodes.go. It also assumes that a call
//     removed the directory that it looked up, and resolves ".." by itself. See
//     victim.go and ascent.go.
//   - The kernel checks permissions against its cached mode and owner. See
//     permissions.go, credentials.go, and for the cost, pathwalk.go.
//   - Mappings, exec and sendfile use the page cache. See kernelcache.go, and
//     for stores to a mapping, writeback.go and sharedmemory.go.
//
// Lock order: kernelCache.refreshLock, kernelCache.mutex, then the other mutexes.
// Only the first is held during I/O, and no page read or writeback takes it.
// No lock is held while the memory of a caller is read, because that
// memory can be mapped from this mount.
package mount
