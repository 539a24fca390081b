// Package capacity is the arithmetic of a cluster's space. Its functions take node
// records, and have no state, time or I/O.
//
// A chunk's key decides its nodes, so each node stores a fixed share of every file. The
// shares follow the capacities, as far as the failure domains allow (share.go). The space
// for files is therefore what fits before the first disk is full, and not a sum
// (file_space.go). Nodes on one filesystem count its space once.
//
// Two sets of nodes are distinct. The holders are the nodes whose records describe the stored
// bytes. The nodes are those that receive new bytes. A node that is being decommissioned
// is only in the first set.
package capacity
