// Package caller inspects the thread that is blocked in a FUSE request.
//
// The kernel splits a read or write call into requests at its RequestLimits, and
// marks neither the first nor the last. The connection has no FUSE_ASYNC_DIO, so the
// sender of each direct request is blocked until the reply. /proc/TID/syscall then
// shows its arguments, and process_vm_readv(2) reads its whole buffer.
//
// Inspector.FindCall recovers a call from its first request, and names its Source.
// The system call that /proc shows is not always that source: overlayfs forwards
// calls on other files, and a ring runs entries while its thread returns from any
// call. So FindCall compares the file, the offset and the data. The flags of an AIO or
// io_uring write are only in the submitter's memory (submission.go, intent.go).
// Inspector.IsContinuedBy tells a later request of the call from the first of the next.
//
// The other files answer single questions about a blocked thread, such as its
// credentials, its pending signals, or the path that it is resolving.
package caller
