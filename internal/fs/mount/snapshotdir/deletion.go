package snapshotdir

import (
	"context"
	"syscall"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/fs"
)

// retainedNodeCount bounds the unused nodes that a walk of a snapshot leaves behind.
const retainedNodeCount = 16 << 10

// checkSnapshot gives ESTALE if the snapshot of the node has been deleted.
func (n *node) checkSnapshot(ctx context.Context) error {
	if n.isIndex() {
		return nil
	}
	_, err := n.snapshot.GetAttributes(ctx, n.attributes.Inode)
	return err
}

// RunSweeps drops the pages of deleted snapshots, and unused nodes, until ctx ends. It sends requests only while a file is open.
func (s *Server) RunSweeps(ctx context.Context) {
	for clock.Sleep(ctx, cacheTimeout) {
		s.dropDeletedPages(ctx)
		if nodeIDs := s.nodes.listOldIDs(retainedNodeCount); len(nodeIDs) > 0 {
			s.config.Connection.PruneNodes(nodeIDs)
		}
	}
}

// dropDeletedPages makes the next read of each open file of a deleted snapshot a request, which fails.
// A mount that has lost its access to the cluster, as by a revocation, treats every snapshot so.
func (s *Server) dropDeletedPages(ctx context.Context) {
	openNodesByTimestamp := map[int64][]*node{}
	for _, stored := range s.handles.Range {
		if handle, isFile := stored.(*fileHandle); isFile {
			timestamp := handle.node.getTimestamp()
			openNodesByTimestamp[timestamp] = append(openNodesByTimestamp[timestamp], handle.node)
		}
	}
	for _, openNodes := range openNodesByTimestamp {
		if err := openNodes[0].checkSnapshot(ctx); fs.GetErrno(err) != syscall.ESTALE && !fs.IsPermanent(err) {
			continue
		}
		for _, openNode := range openNodes {
			s.config.Connection.InvalidatePages(openNode.id, 0, 0)
		}
	}
}
