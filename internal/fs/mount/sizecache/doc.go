// Package sizecache keeps the size and the clean pages that the kernel caches for a regular file correct.
//
// Splices, copy_file_range and asynchronous reads use both without a request. So do reads and mappings on
// a kernel without mapping inodes (bufferedread.go). No page here is ever dirty, so any can be dropped.
//
// # Invariants
//
// While a node has a readable handle, either the read gate is closed, or:
//
//  1. No cached page is older than a change that has returned.
//  2. The cached size is at least the size after every change that has returned, and at least
//     every size that a call has reported. A size that is too high only leads to a page read.
//  3. The cached size does not exceed the end of the file in any cached page, whose rest is zeros.
//
// The node is an fs.Cache, so writers on other mounts wait for its Refresh. Before they stop waiting, it closes the gate (gate.go).
//
// # How the cached size changes
//
// The mount cannot see when the kernel applies a reply, so a Cache has bounds of that size.
//
//	Cause                           Effect                             Rule
//	GETATTR or LOOKUP reply         sets it, unless it is outdated     has the known size, or is made outdated (reply.go)
//	SETATTR reply                   sets it, and zeroes beyond it      no raise until the inode lock is free (change.go)
//	WRITE, FALLOCATE or copy reply  raises it to the end of the call   counts as possible until the inode lock is free
//	short page read                 lowers it, unless it is outdated   sent only once the size is that low (pageread.go)
//	notification of the mount       raises it                          the short pages are dropped first (correct.go)
//	stat by the mount               sets it, and zeroes beyond it      no raise until the stat has returned (lowering.go)
//
// # Waits
//
// A Cache has one mutex, which is never held during I/O. Each step that blocks in the kernel runs as a task and is
// recorded in the state. Whoever needs an invariant starts the missing step or waits for a change, and then looks again.
//
//  1. An expiry waits for nothing.
//  2. A page read waits for the cluster. For anything else it is suspended, and then delays no drop.
//  3. A drop waits for the page reads that are not suspended.
//  4. A raise waits for drops, for the mount's stats, and after a SETATTR, for the inode lock. It waits for no page (raise.go).
//  5. The reply to a change waits for a raise. Its own arrival has proved that the inode lock was free.
//  6. After a truncation, a splice waits at the gate for the writes that began before it (outdatedwrite.go).
//
// See journal/design/size-cache.md.
package sizecache
