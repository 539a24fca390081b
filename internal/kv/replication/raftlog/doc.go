// Package raftlog stores the Raft log of one range in the engine.
//
// The key of an entry is storage.TableLog, the range ID and the index. Index 0
// holds the index and term of the last deleted entry.
//
// The row of a large entry holds only a storage.Attachment, which names its data
// in the engine's write-ahead log.
//
// Logs are short, so the term and size of every entry stay in memory.
// The entries themselves stay there within a node-wide budget.
//
// A method that takes a batch updates the memory at once. The caller commits the
// batch before it reads the log again, and stops the node if that fails.
package raftlog
