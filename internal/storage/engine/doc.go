// Package engine opens a node's engine and defines its keyspace.
//
// One Pebble instance holds the replicated state, the rows of the Raft logs and the
// payload index of every range on the node. One write-ahead log (package wal)
// replaces Pebble's own, and gives the rule that the layers above rely on: a crash
// keeps a prefix of the committed batches, and a sync makes all earlier ones
// durable. A batch is readable before it is durable. Pebble's types stay inside
// this package: a Batch commits only through the Engine (commit.go), and every read
// passes through a Reader (reader.go).
//
// # Large values are logged once
//
// The data of a large Raft entry is an Attachment: it is only in the log, and its
// row names it. The batch that applies the entry is logged as a delta against that
// data (delta.go). Recovery therefore replays batches and needs no state machine.
// A segment is reused once its batches are flushed and its attachments are
// released (checkpoint.go).
//
// # Admission
//
// Pebble stops every write when too many memtables await a flush. Large writes
// are paced by the measured flush rate long before that (admission.go).
//
// # Keys and failures
//
// The first byte of a key is its Table (see layout.go). Large values are in
// package payload.
//
// A failed sync or a failed commit stops the node through Engine.Fail.
// A write to a log that finds the disk full waits for space (ballast.go).
//
// # Corruption
//
// Damage and read errors are reported as ErrCorrupt. The owner then closes the engine
// and calls Repair, so no running code handles a partial failure. Each table has a
// parity file (parity.go), the manifest a mirror, and each frame of the log its own parity.
//
// The rows of the node, such as votes, exist nowhere else. They get tables of their own,
// whose parity is a full copy. A table of replicated rows that cannot be restored is
// replaced by an empty one and becomes a LostSpan, which the owner refills from other nodes.
package engine
