// Package lifecycle drains, resumes, restarts and decommissions nodes.
//
// An operation sets the node's mode in gossip, and then polls an
// assessment of the node until replication and placement have done the work. No
// node runs the operation, so an interrupted one can be repeated from anywhere.
//
// # Assessment
//
// Gossip holds only hints. The assessing node therefore asks the subject
// and every node that shares a range with it for a report: its own mode, and
// which members of the ranges that it leads have caught up. A node that does not
// answer counts as down.
//
// # Retained parts
//
// A node without replicas can retain the last intact part of a chunk. The command
// therefore ends a decommission with a wait for those parts (retention.go).
//
// # Concurrent drains
//
// A drain sets the mode at the subject itself, and then reads the mode of each
// peer from that peer. Of two concurrent drains that would cost a range its
// majority, at least one thus sees the other, and undoes itself.
package lifecycle
