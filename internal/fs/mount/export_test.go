package mount

import (
	"log/slog"
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"

	"github.com/nereidfs/nereid/internal/fs"
)

// StartIntercepted mounts fileSystem behind the handler that intercept returns.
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
	return s.nodes.CountEntries() + len(s.files.list()) + len(s.directories.list()) + s.transfers.CountSplitCalls()
}

// LimitPageCopies sets the number of page copies above which some are evicted.
func (m *Mount) LimitPageCopies(pageCount int64) { m.server.mappings.LimitPageCopies(pageCount) }

// CountPageCopies returns the number of page copies of all files.
func (m *Mount) CountPageCopies() int64 { return m.server.mappings.CountPageCopies() }

// CountMappedPageReads returns the number of READ requests of the mapping inodes.
func (m *Mount) CountMappedPageReads() uint64 { return m.server.mappings.CountPageReads() }

// CountFailedOwnCalls returns the number of times that the mount could not correct the kernel's cache.
func (m *Mount) CountFailedOwnCalls() uint64 {
	return m.server.failedOwnCallCount.Load()
}

// GetFileSystem returns Config.FileSystem.
func (m *Mount) GetFileSystem() *fs.FileSystem { return m.server.fileSystem }

// FindTransaction returns the one open transaction of inode, and a function that reports whether its commit has begun.
func (m *Mount) FindTransaction(inode uint64) (transaction *fs.Transaction, isCommitting func() bool) {
	for _, handle := range m.server.files.list() {
		if transaction := handle.transfers.FindTransaction(); transaction != nil && handle.node.Inode == inode {
			return transaction, func() bool { return handle.transfers.FindTransaction() == nil }
		}
	}
	return nil, nil
}
