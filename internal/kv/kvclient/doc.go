// Package kvclient is the client of the store. It finds the range of each group,
// retries until a call's timeout, and keeps retries exactly-once.
//
// A transaction is a list of operations, built with the functions in
// operation.go. It carries its reads as conditions: the caller reads, decides,
// and commits with conditions that the values which it used are unchanged. The
// client sends it to the leader of its anchor group, which coordinates any other
// ranges, so a client never holds a lock.
//
// The client has no clock of its own in any message. It echoes the highest
// timestamp that it has seen, so its commits have increasing timestamps.
//
// A commit that times out has an unknown outcome. The client then settles the
// request at its anchor in the background, and later calls on the same groups
// wait for that. A failed write therefore never lands on top of a later one.
//
// A Reservation lets a transaction commit that keeps losing to faster clients.
//
// ReadCached answers from a cache while a read lease lasts. A leader recalls the
// lease before another client's write applies (see package readlease), and
// the client stops caching a key for the duration of its own write. The response
// to that write leases the new values (cache_write.go). A lease on a prefix proves
// keys absent that the client has never read (filter.go).
//
// A Subscription keeps a cache current that cannot ask before each use. Commit
// returns only when the subscribers of the headers that it has changed and
// returned have acted on them (subscription.go, publish.go).
package kvclient
