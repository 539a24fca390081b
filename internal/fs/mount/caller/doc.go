// Package caller inspects the thread that is blocked in a FUSE request.
//
// The kernel splits a read or write system call into requests of at most 1 MiB
// or 256 pages, and marks neither the first nor the last. While a request is
// outstanding its caller is blocked, so /proc/TID/syscall shows the arguments
// of the whole call, and process_vm_readv(2) reads the whole buffer.
//
// Inspector.FindCall recovers the call from its first request. A call that fits
// in one request costs one pread(2) of a cached descriptor. For a longer call,
// FindCall also proves that the system call is the source of the request: an
// asynchronous request can arrive while its submitter is blocked in an
// unrelated call. Inspector.IsInProgress then distinguishes a later request of
// that call from the first request of the next one.
//
// Inspector.FindIntent looks for an asynchronous write in its submitter's memory instead.
package caller
