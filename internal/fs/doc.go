// Package fs implements POSIX semantics as transactions on the key-value store.
// The mount and the public client both call it, so each rule exists once.
// Package schema maps the keys, and package content handles the bytes of files.
//
// # Calls
//
// A call names inodes by number and carries the caller's Credentials, because
// the kernel checks no permission for the mount. Errors wrap a syscall.Errno;
// see GetErrno. Flags and modes have their Linux values.
//
// A call that changes the namespace is an optimistic transaction (see attempt).
// It decides from values that it read, and commits on condition that they are
// unchanged. The values first come from metadataCache, so the usual call is
// one round trip. Counters and times change by commuting updates, so calls on
// different names in one directory never conflict.
//
// Lookups are answered under the read leases of package kvclient, which prefetch.go and
// prefetch_listing.go acquire in advance.
//
// # Sessions, pins and reclamation
//
// Removing a link only writes an orphan record, and opening a file commits
// nothing. An epoch orders the two without comparing clocks:
//
//  1. Each client has a session. It periodically reads the current epoch, pins
//     the inodes that it opened earlier and that stay open, and then reports in
//     its heartbeat that it has passed that epoch.
//  2. The leader of the epoch key raises the current epoch, expires unrenewed
//     sessions, and publishes the lowest passed epoch as the safe epoch.
//  3. The leader of an orphan's range reads the current epoch after it has seen
//     the record. Once the safe epoch is higher, every open that saw a link has
//     been closed or pinned, and an inode with no link and no pin is deleted.
//
// A session whose pins fail lists their inodes in its heartbeat, as intervals. It
// passes the epoch for all other inodes, so that only the listed ones wait.
//
// An open that sees no link is not covered by step 3, so it pins at once.
//
// A pin is not one transaction, so it can land after its session has ended (see
// addPin). Such a pin guards no lock, and the reclaimer releases it.
//
// A file lock needs a pin. Releasing the pin releases the session's locks on the
// inode in the same transaction, and a lock holder's writes are conditional on
// the pin. A client therefore cannot write under a lock that it has lost.
//
// # Lock order
//
// openInode.semaphore, then session.semaphore, then openTable.mutex. Semaphores
// are held across store calls, and mutexes never are. No other two mutexes of this
// package are held together.
package fs
