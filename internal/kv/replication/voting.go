package replication

// IsVoting is false from the start until the peers have confirmed the disk. For a copied
// disk, it stays false until the logs have every entry that the node can have acknowledged.
func (h *Host) IsVoting() bool {
	start := h.diskConfirmed
	if h.config.RequiresAllPeers {
		start = h.logsCaughtUp
	}
	select {
	case <-start:
		return true
	default:
		return false
	}
}
