package capacity

const (
	// ReplicaMarginBytes must remain available on a node after it receives a replica.
	ReplicaMarginBytes = 16 << 20
	// minReplicaMarginBytes replaces it for the repair of an empty range that no other node can take.
	minReplicaMarginBytes = 64 << 10
)

// HasSpaceForReplica reports whether a node with availableBytes may receive a missing replica of sizeBytes, if no node has more.
// The margin of a small replica covers the installation of its snapshot and the compaction of its rows.
func HasSpaceForReplica(availableBytes, sizeBytes int64) bool {
	return availableBytes >= sizeBytes+min(minReplicaMarginBytes+2*sizeBytes, ReplicaMarginBytes)
}
