// Package transfer serves direct READ and WRITE requests, so that each call is atomic.
//
// The connection has no FUSE_ASYNC_DIO. The sender of each request is therefore blocked
// until the reply, also with AIO and io_uring, and the requests of one call arrive in order.
//
// # Whole calls
//
// A request that cannot have reached the limits of the connection is a whole call, unless
// it is a WRITE of which the kernel could pin only a prefix. A longer call is recovered from
// its first request (package caller). That request commits all of a write (write.go), or
// stores the whole snapshot of a read in the caller's buffer (read.go). The later requests
// need no cluster, because the kernel would turn their failure into a short count.
// splitcall.go holds such a call between its requests, and shortread.go checks a read that a ring resumes.
//
// # Appends
//
// The offset of an append is the kernel's cached size, which another mount may have outdated,
// and a WRITE shows O_APPEND but not RWF_APPEND. If the flags of its call are unreadable, a
// request at an offset in the node's SizeLog commits only if the file has that size.
// An append and an overwrite then mean the same. The history also exposes the
// truncation with which the kernel rolls back a failed asynchronous write (rollback.go).
//
// transaction.go holds the transaction of a descriptor, and ringoffset.go the rules for
// kernels that do not advance the offset of a ring. The package knows no kernel cache:
// its caller flushes and refreshes those around Write.Commit. See journal/design/synchronous-requests.md.
package transfer
