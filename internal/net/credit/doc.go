// Package credit decides which transfers a node admits, and when. It is a pure core: its
// caller supplies the time, the locking and the network (package flowcontrol).
//
// # Credits
//
// A credit is a node's permission to send it some bytes. The node grants credits while the
// granted and unstored bytes are below its window, so overload forms a queue of small requests
// instead of a queue of bytes in front of Raft's messages and syncs. The window follows what
// the node stores in about TargetDelay (window.go).
//
// A sender transmits as soon as it has one credit, and the credit ends when the bytes are stored.
// Nobody holds a credit while it waits for another, so credits cannot deadlock.
//
// # Order
//
// Senders get equal shares of the bytes, and a small request passes the large ones of other
// senders (queue.go). The requests of one sender are served in order of ID.Sequence. All fragments
// of a chunk have one ID, so every node prefers the same chunk.
//
// Each Class has its own queue and its own limit, and can always have one credit. Background work
// therefore shrinks under load but never stops, and an urgent repair never waits for a client.
//
// # Expiry
//
// A credit whose bytes do not arrive within the lifetime stops counting against the window, and
// its sender gets no further credit until they do. The lifetime follows the node's delivery times,
// so a paused sender delays a fast node by a second, and a slow node does not overcommit itself.
//
// # Allowances
//
// While its queue is short, a node answers each transfer with an allowance: the bytes that the sender
// may have in flight without asking. The allowances of all senders together are at most two windows (allowance.go).
//
// # Safety
//
// Credits only delay. A node accepts bytes that have no credit, and forgets all credits when it restarts.
package credit
