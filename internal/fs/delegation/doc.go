// Package delegation commits a small write in one round trip.
//
// # Model
//
// The leader of an inode can delegate the ordering of its writes to one client, the
// holder. The holder sends each write as a numbered record to the three nodes of a
// log, outside Raft, and the write returns when two have synced it and every earlier
// record. The file is then its extent map, followed by the records after the last checkpoint.
//
//	step        who             what
//	----------  --------------  --------------------------------------------------------------
//	grant       holder          during an early write, opens a log and names it in the next write
//	checkpoint  holder          commits about a chunk of records, from its own buffer
//	return      holder          commits every record that it has sent, and ends the delegation
//	log change  holder          returns, and is granted a delegation in a new log by the same commit
//	revocation  inode's leader  fences two nodes, commits what they hold, and ends the delegation
//
// A Stream decides when a file gets a delegation (stream.go). A holder sends the
// records (holder.go), and checkpoints and returns in the background (checkpoint.go).
// A Revoker runs in each node (revoker.go). Package statemachine enforces a delegation at
// apply, package kvserver answers stat from the tail of the log, and package kvclient
// adds the holder's records to its own reads.
//
// # Invariants
//
//  1. While a delegation exists, no other request reads or changes what it covers,
//     and no other client has a lease on that or subscribes to it.
//  2. A checkpoint applies only to the delegation and the checkpoint that it is
//     based on, and commits whole records.
//  3. Any two nodes include one of the two that acknowledged a record. A fence stops
//     further acknowledgements, so a revocation commits every acknowledged record.
//  4. A return commits every record that the holder has sent, and it sends no new one afterwards.
//  5. The outcome of a delegation holds its last sequence number. A write whose
//     record is not acknowledged learns from it whether to repeat itself.
//  6. The delegation covers the keys on which an ordinary write would depend: the
//     pin that fences a lock holder, and the privilege bits and capabilities, which must be clear.
//  7. Record timestamps increase, and the entry that commits a record has a higher
//     one. They are the file's mtime for good, and its version while the delegation lasts.
//  8. The inode's replicas withhold the space of the records that a holder may buffer. The
//     holder frees its budget after a checkpoint only once it knows whether they still can.
//     The leader sets that buffer limit at the grant, and may raise it at a checkpoint.
//  9. Slowness delays a write, and never moves it to the ordinary path. A delegation ends only
//     for a conflict, a failure, a lack of space, or idleTimeout without a write in progress.
//     Concurrent long writes bypass the logs, because staging them costs fewer bytes (long_writes.go).
//
// # Lock order
//
// Stream.mutex, then holder.mutex. Neither is held during a request.
package delegation
