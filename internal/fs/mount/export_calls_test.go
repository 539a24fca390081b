package mount

import (
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"
)

// ReadFlagStalled marks a READ that has passed a stalled gate.
const ReadFlagStalled = readFlagStalled

// HoldStalledReadBudget takes the memory for such reads from the handler that StartIntercepted passes on.
func HoldStalledReadBudget(t *testing.T, handler fuse.RawFileSystem) (release func()) {
	budget := handler.(*server).stalledReadBudget
	require.NoError(t, budget.Acquire(t.Context(), maxStalledReplyBytes))
	return func() { budget.Release(maxStalledReplyBytes) }
}

// InvalidateOpenFiles drops the pages of each open file, whatever they wait for.
func (m *Mount) InvalidateOpenFiles() {
	for _, handle := range m.server.files.list() {
		m.server.connection.invalidatePages(handle.node.id, 0)
	}
}

// InvalidateAttributesOf makes the kernel discard the attributes in the outstanding replies of handler on nodeID.
func InvalidateAttributesOf(handler fuse.RawFileSystem, nodeID uint64) {
	handler.(*server).connection.invalidateAttributes(nodeID)
}

// ExpireAndHoldRefresh inflates the cached size of inode, and delays its refresh until release is called.
func (m *Mount) ExpireAndHoldRefresh(inode uint64) (release func()) {
	c := m.server.fileSystem.ListCaches(inode)[0].(nodeCache)
	c.refreshLock.lock()
	c.Expire()
	return c.refreshLock.unlock
}
