// Package recovery makes the ranges that have permanently lost their majority available again.
// BuildPlan and Plan.Execute run in the command of an operator, and the steps run on the surviving nodes.
//
// BuildPlan collects the replicas of every node that answers, and divides the
// groups at the bounds of every known descriptor. An interval is lost if its newest
// descriptor has no majority on those nodes. It becomes a new range, whose only
// voter has the rows of the most current replica, or none. The other replicas of
// the interval are then discarded, and placement adds two voters.
//
// If that replica has lost a table of metadata, it first takes the rows within the
// bounds of that table from the other replicas, and marks the gaps of each file that
// still lacks an extent as lost.
//
// The lost nodes are first declared lost at every survivor. Gossip carries the declaration to
// a node that returns, which then retires its store.
//
// The tests combine recoveries with drains and decommissions, so they are in package lifecycle.
package recovery
