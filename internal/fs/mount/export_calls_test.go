package mount

import (
	"context"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/mount/fusedev"
)

// ReadFlagStalled marks a READ that has passed a stalled gate.
const ReadFlagStalled = fusedev.ReadFlagStalled

// HoldStalledReadBudget takes the memory for such reads from the handler that StartIntercepted passes on.
func HoldStalledReadBudget(t *testing.T, handler fuse.RawFileSystem) (release func()) {
	releaseBytes, err := handler.(*server).stalledReadBudget.Acquire(t.Context(), maxStalledReplyBytes)
	require.NoError(t, err)
	return func() { releaseBytes(false) }
}

// GetStalledReadAdvanceTime returns the time from which the timeout of a read restarts that waits for that memory now.
func GetStalledReadAdvanceTime(t *testing.T, handler fuse.RawFileSystem) time.Time {
	ctx, progress := clock.WithCallProgress(t.Context())
	release, err := handler.(*server).stalledReadBudget.Acquire(ctx, maxStalledReplyBytes)
	require.NoError(t, err)
	release(false)
	return progress.GetLastTime()
}

// InvalidateOpenFiles drops the pages of each open file, whatever they wait for.
func (m *Mount) InvalidateOpenFiles() {
	for _, handle := range m.server.files.list() {
		m.server.connection.InvalidatePages(handle.node.ID, 0, 0)
	}
}

// InvalidateAttributesOf makes the kernel discard the attributes in the outstanding replies of handler on nodeID.
func InvalidateAttributesOf(handler fuse.RawFileSystem, nodeID uint64) {
	handler.(*server).connection.InvalidateAttributes(nodeID)
}

// ExpireCachesOf makes the open files of handler lose their subscriptions, as an outage does.
func ExpireCachesOf(handler fuse.RawFileSystem) {
	s := handler.(*server)
	for _, handle := range s.files.list() {
		s.getCache(handle.node).Expire()
	}
}

// RefreshLapsedCachesOf refreshes only those open files of handler for which writers have not waited at some time.
func RefreshLapsedCachesOf(t *testing.T, handler fuse.RawFileSystem) {
	s := handler.(*server)
	for _, handle := range s.files.list() {
		cache := s.getCache(handle.node)
		if len(s.fileSystem.ListCaches(handle.node.Inode)) == 0 {
			continue
		}
		set := s.fileSystem.AddCache(handle.node.Inode, emptyCache{})
		set.RemoveCache(emptyCache{})
		// The first grant counts as a lapse.
		if set.HasExpired() || set.CountLapses() > 1 {
			t.Logf("the subscription of node %d has lapsed", handle.node.ID)
			require.NoError(t, cache.Refresh(t.Context(), fs.ContentVersion{}))
		}
	}
}

// MaxBackgroundRequestCount is the number of background slots.
const MaxBackgroundRequestCount = maxBackgroundRequestCount

// emptyCache is an fs.Cache that holds nothing.
type emptyCache struct{}

func (emptyCache) Refresh(context.Context, fs.ContentVersion) error { return nil }

func (emptyCache) Expire() {}
