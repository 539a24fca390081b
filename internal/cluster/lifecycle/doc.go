// Package lifecycle drains, resumes, restarts and decommissions nodes, and
// recovers the ranges that have lost their majority.
//
// An operation sets the node's mode in the directory, and then polls an
// assessment of the node until replication and placement have done the work. No
// node runs the operation, so an interrupted one can be repeated from anywhere.
//
// # Assessment
//
// The directory holds only hints. The assessing node therefore asks the subject
// and every node that shares a range with it for a report: its own mode, and
// which members of the ranges that it leads have caught up. A node that does not
// answer counts as down.
//
// # Concurrent drains
//
// A drain sets the mode at the subject itself, and then reads the mode of each
// peer from that peer. Of two concurrent drains that would cost a range its
// majority, at least one thus sees the other, and undoes itself.
//
// # Recovery
//
// The operator collects the replicas of every node that answers, and divides the
// groups at the bounds of every known descriptor. An interval is lost if its newest
// descriptor has no majority on those nodes. It becomes a new range, whose only
// voter has the rows of the most current replica, or none. The other replicas of
// the interval are then discarded, and placement adds two voters.
//
// If that replica has lost a table of metadata, it first takes the rows within the
// bounds of that table from the other replicas, and marks the gaps of each file that
// still lacks an extent as lost.
//
// The lost nodes are first declared lost at every survivor. Gossip carries that to
// a node that returns, which then retires its store.
package lifecycle
