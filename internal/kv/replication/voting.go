package replication

// IsVoting is false from the start until the peers have confirmed the disk. For a copied
// disk, it stays false until the logs have every entry that the node can have acknowledged.
func (h *Host) IsVoting() bool {
	start := h.diskVerifier.confirmed
	if h.config.RequiresAllPeers {
		start = h.logFloors.caughtUp
	}
	select {
	case <-start:
		return true
	default:
		return false
	}
}
