// Package readlease tracks which clients may answer reads of a key from their
// own cache, and recalls that right before the key changes.
//
// A grant is registered before its read takes a snapshot, and is refused while a
// write of the key is between BeginWrite and its apply. So every write either
// precedes the snapshot or finds the grant. The writer then waits until the
// client has acknowledged the recall, or the grant has expired.
//
// A span lease covers one interval of an extent map, whose other parts can be written meanwhile (span.go).
//
// The table is not replicated. A grant ends no later than the lease of the
// range's leader, so a new leader has nothing to recall.
//
// Clients fetch recalls by polling, because they accept no connections. A poll
// returns as soon as there is a recall, and the next poll acknowledges it.
//
// A subscription serves a cache that cannot ask before each use, such as a
// kernel's pages. It reverses the order: the write applies first, and its sender
// then waits until each subscriber has acknowledged the change or has expired. A
// subscription too is entered before its read takes a snapshot, so every write
// either precedes the snapshot or finds the subscriber. See subscription.go, and
// registration.go for the subscriptions that outlast their leader. A reader can
// make the writable subscribers update or flush their caches (cache_request.go).
//
// Lock order: shard.mutex, then Table.holderMutex.
package readlease
