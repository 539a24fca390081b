package mount

import (
	"context"
	"slices"
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/mount/fusedev"
)

// RecentSizeDuration is the time for which a replaced size stays ambiguous.
const RecentSizeDuration = recentSizeDuration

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

// HasAppendBarrier reports whether handler is still marking the end of the appends that an expiry may have hidden.
func HasAppendBarrier(handler fuse.RawFileSystem) bool {
	slots := handler.(*server).barrierSlots
	if !slots.TryAcquire(maxCacheTaskCount) {
		return true
	}
	slots.Release(maxCacheTaskCount)
	return false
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

// HoldBarrierSlotsOf delays the barriers of handler, as those of many other files do, until release is called.
func HoldBarrierSlotsOf(t *testing.T, handler fuse.RawFileSystem) (release func()) {
	slots := handler.(*server).barrierSlots
	require.NoError(t, slots.Acquire(t.Context(), maxCacheTaskCount))
	return func() { slots.Release(maxCacheTaskCount) }
}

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

// NewInterceptedStart returns a replacement of Start that serves the mount through the handler that intercept returns.
func NewInterceptedStart(intercept func(fuse.RawFileSystem) fuse.RawFileSystem) func(context.Context, Config) (*Mount, error) {
	return func(_ context.Context, config Config) (*Mount, error) {
		connection, err := openConnection(config.MountPoint, fusedev.FilesystemSubtype, config.Flags, config.Logger)
		if err != nil {
			return nil, err
		}
		server := newServer(config.FileSystem, connection, kernelBehavior{clampsSize: true, mapsDirectFiles: true}, config.Logger)
		return startServing(server, intercept(server))
	}
}

// MaxBackgroundRequestCount is the number of background slots.
const MaxBackgroundRequestCount = maxBackgroundRequestCount

// DisablePrivilegesOf makes handler work as a mount through fusermount3.
func DisablePrivilegesOf(handler fuse.RawFileSystem) {
	DisableHandlesOf(handler)
}

// BeginCallUseOf acts as an asynchronous request of threadID that handler is inspecting, until endUse is called.
func BeginCallUseOf(handler fuse.RawFileSystem, threadID uint32) (endUse func()) {
	return handler.(*server).beginCallUse(threadID)
}
