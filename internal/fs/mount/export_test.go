package mount

import (
	"log/slog"
	"slices"
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/fs"
)

// MaxCacheTaskCount bounds the refreshes in progress.
const MaxCacheTaskCount = maxCacheTaskCount

// StartIntercepted mounts fileSystem, with every size correction, behind the handler that intercept returns.
func StartIntercepted(t *testing.T, fileSystem *fs.FileSystem, intercept func(fuse.RawFileSystem) fuse.RawFileSystem) string {
	logger, mountPoint := slog.New(slog.NewTextHandler(t.Output(), nil)), t.TempDir()
	started, err := NewInterceptedStart(intercept)(t.Context(), Config{FileSystem: fileSystem, MountPoint: mountPoint, Logger: logger})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, started.Unmount()) })
	return mountPoint
}

// CountResources returns the number of nodes other than the root, open handles and split calls.
func (m *Mount) CountResources() int {
	s := m.server
	s.nodes.mutex.Lock()
	defer s.nodes.mutex.Unlock()
	return len(s.nodes.nodes) - 1 + len(s.nodes.bindings) + len(s.files.list()) + len(s.directories.list()) + s.transfers.CountSplitCalls()
}

// LimitPageCopies sets the number of page copies above which some are evicted.
func (m *Mount) LimitPageCopies(pageCount int) {
	m.server.copyBudget.mutex.Lock()
	defer m.server.copyBudget.mutex.Unlock()
	m.server.copyBudget.maxPageCount = pageCount
}

// CountPageCopies returns the number of page copies of all nodes.
func (m *Mount) CountPageCopies() int {
	m.server.copyBudget.mutex.Lock()
	defer m.server.copyBudget.mutex.Unlock()
	return m.server.copyBudget.totalPageCount
}

// DisableHandles makes the mount work as it does without CAP_DAC_READ_SEARCH.
func (m *Mount) DisableHandles() {
	m.server.lacksHandles.Store(true)
}

// CountFailedOwnCalls returns the number of times that the mount could not correct the kernel's cache.
func (m *Mount) CountFailedOwnCalls() uint64 {
	return m.server.failedOwnCallCount.Load()
}

// DisableHandlesOf is Mount.DisableHandles for the handler that StartIntercepted passes on.
func DisableHandlesOf(handler fuse.RawFileSystem) { handler.(*server).lacksHandles.Store(true) }

// CountLockedPages returns the number of pages at which an expiry has left an invalidation.
func (m *Mount) CountLockedPages() (count int) {
	for _, handle := range m.server.files.list() {
		count = max(count, handle.node.cache.countLockedPages(0))
	}
	return count
}

// LimitLockedPages lowers maxLockedPageCount during a test that is not parallel.
func LimitLockedPages(t *testing.T, pageCount int64) {
	require.NoError(t, lockedPageSlots.Acquire(t.Context(), maxLockedPageCount-pageCount))
	t.Cleanup(func() { lockedPageSlots.Release(maxLockedPageCount - pageCount) })
}

// HasBlockedRefresh reports whether the handler that StartIntercepted passes on has one.
func HasBlockedRefresh(handler fuse.RawFileSystem) bool {
	return slices.ContainsFunc(handler.(*server).files.list(), func(handle *fileHandle) bool {
		return handle.node.cache.refreshLock.isHeldLongerThan(blockedRefreshDelay)
	})
}

// HasPageRead reports whether that handler is serving one.
func HasPageRead(handler fuse.RawFileSystem) bool {
	return slices.ContainsFunc(handler.(*server).files.list(), func(handle *fileHandle) bool {
		_, hasRead := handle.node.cache.excludeReads(pageInterval{0, noLimit}, true)
		return hasRead
	})
}

// GetFileSystem returns Config.FileSystem.
func (m *Mount) GetFileSystem() *fs.FileSystem { return m.server.fileSystem }

// WatchCoverage returns isCoveredLocked of a node with pages that has just been refreshed in set, and gets no Expire.
func WatchCoverage(set *fs.CacheSet) func() bool {
	cache := &kernelCache{set: set, pageState: pageState{hasPages: true, pageTimestamp: 1}}
	cache.refreshedPeriod = cache.getPeriodLocked()
	return cache.isCoveredLocked
}

// FindTransaction returns the one open transaction of inode, and a function that reports whether its commit has begun.
func (m *Mount) FindTransaction(inode uint64) (transaction *fs.Transaction, isCommitting func() bool) {
	shared := m.server.inodes.findState(inode)
	shared.mutex.Lock()
	defer shared.mutex.Unlock()
	for handle := range shared.handles {
		if transaction := handle.transfers.FindTransaction(); transaction != nil {
			return transaction, func() bool { return handle.transfers.FindTransaction() == nil }
		}
	}
	return nil, nil
}
