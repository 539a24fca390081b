package mount

import (
	"slices"
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/mount/fusedev"
)

// ReadFlagStalled marks a READ that has passed a stalled gate.
const ReadFlagStalled = fusedev.ReadFlagStalled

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

// TakeInodeLocksOf reports whether handler can take the inode lock of each open file, as a raise of its cached size must.
func TakeInodeLocksOf(handler fuse.RawFileSystem) bool {
	s := handler.(*server)
	return !slices.ContainsFunc(s.files.list(), func(handle *fileHandle) bool { return !<-s.getCache(handle.node).startWithInodeLock(func() {}) })
}

// ExpireCachesOf makes the open files of handler lose their subscriptions, as an outage does.
func ExpireCachesOf(handler fuse.RawFileSystem) {
	s := handler.(*server)
	for _, handle := range s.files.list() {
		s.getCache(handle.node).Expire()
	}
}

// DisableOwnRootOf makes handler, which must not be serving yet, work as a mount through fusermount3 whose mount point has been covered.
func DisableOwnRootOf(handler fuse.RawFileSystem) {
	DisableHandlesOf(handler)
	handler.(*server).aliases.name = "\x00"
}

// CountResourcesOf is Mount.CountResources for the handler that StartIntercepted passes on.
func CountResourcesOf(handler fuse.RawFileSystem) int {
	return (&Mount{server: handler.(*server)}).CountResources()
}

// HoldRefreshOf delays the refreshes of the one open file of handler until release is called.
func HoldRefreshOf(handler fuse.RawFileSystem) (release func()) {
	lock := &handler.(*server).files.list()[0].node.cache.refreshLock
	lock.lock()
	return lock.unlock
}

// PipePageCount bounds the pages of one WRITE request of a copy.
const PipePageCount = pipePageCount

// RefreshLapsedCachesOf refreshes only those open files of handler for which writers have not waited at some time.
func RefreshLapsedCachesOf(t *testing.T, handler fuse.RawFileSystem) {
	s := handler.(*server)
	for _, handle := range s.files.list() {
		cache := s.getCache(handle.node)
		cache.mutex.Lock()
		set := cache.set
		cache.mutex.Unlock()
		// The first grant counts as a lapse.
		if set != nil && (set.HasExpired() || set.CountLapses() > 1) {
			t.Logf("the subscription of node %d has lapsed", handle.node.id)
			require.NoError(t, cache.Refresh(t.Context(), fs.ContentVersion{}))
		}
	}
}

// MaxBackgroundRequestCount is the number of background slots.
const MaxBackgroundRequestCount = maxBackgroundRequestCount

// DisablePrivilegesOf makes handler work as a mount through fusermount3.
func DisablePrivilegesOf(handler fuse.RawFileSystem) {
	DisableHandlesOf(handler)
}
