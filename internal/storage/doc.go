// Package storage opens a node's engine and defines its keyspace.
//
// One Pebble instance holds the Raft logs, the replicated state and the payload
// index of every range on the node. It has one write-ahead log, which gives the
// rule that the layers above rely on: a crash keeps a prefix of the committed
// batches, and a synced batch makes all earlier ones durable. A batch is
// readable before it is durable.
//
// The first byte of a key is its Table (see layout.go). Large values are in
// package payload.
//
// A failed sync or a failed commit stops the node through Engine.Fail. Damage to
// a table, a log or the manifest is reported as ErrCorrupt, after which the engine
// must be replaced. The other replicas serve the node's ranges meanwhile.
//
// A write to a log that finds the disk full waits for space (ballast.go).
package storage
