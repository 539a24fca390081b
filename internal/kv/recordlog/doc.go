// Package recordlog stores the records of delegations' logs on one node.
//
// A log is a replicated key in a range of three voters. Its holder sends each record
// to all three, outside Raft, and a record counts once two have synced it and every
// earlier one. Whoever recovers the log fences two, which then accept no more records,
// so they include one that has every record that counts, now or later.
//
// # Rows
//
// A log has a row on this node (wire.StoredLog) from the first request that finds its
// key applied until the deletion of that key is committed. The row belongs to the
// node and not to a replica, so snapshots, splits and lost tables do not affect it.
//
// The data of a record is an engine.Attachment: it is written once, to the write-ahead
// log, and shares the syncs of Raft. A small row names it. Data that is still needed
// when its segment has aged moves to the end of the log (retention.go).
//
// Every reply follows a sync of all that it reports.
//
// # Integrity
//
// A disk that has been rolled back may lack records or a fence. A node therefore accepts
// records only for logs that were opened since its start, and labels what it reports of
// the others with a wire.LogIntegrity. The reader decides which replies suffice.
//
// # Locks
//
// Store.mutex follows a replica's read lock, and is not held while a reply waits for its sync.
package recordlog
