package mount

// The kernel forgets an unused inode only under memory pressure, even if another
// mount has removed its file. It does not count the memory of the inode's node.

import (
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
)

const (
	// retainedNodeCount nodes take about 30 MiB.
	retainedNodeCount = 16 << 10
	pruneInterval     = 5 * time.Second
)

// runPruning returns when the server stops, or at the first attempt on a kernel before Linux 6.18.
func (s *server) runPruning() {
	for clock.Sleep(s.ctx, pruneInterval) {
		if !s.pruneOldNodes(retainedNodeCount) {
			return
		}
	}
}

// pruneOldNodes drops the unused nodes that are not among the newest retainedCount. It returns false if the kernel cannot.
func (s *server) pruneOldNodes(retainedCount int) bool {
	nodeIDs := s.nodes.ListOldIDs(retainedCount)
	return len(nodeIDs) == 0 || s.connection.PruneNodes(nodeIDs)
}
