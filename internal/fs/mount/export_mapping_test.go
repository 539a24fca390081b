package mount

import "time"

// SetSpillDirectory replaces the directory for the page copies that exceed the limit.
func (m *Mount) SetSpillDirectory(path string) { m.server.mappings.SetSpillDirectory(path) }

// GetExpiryMargin returns how much longer the writers of inode are asked to wait for the drop of its pages.
func (m *Mount) GetExpiryMargin(inode uint64) time.Duration {
	return m.server.mappings.GetExpiryMargin(inode)
}

// CountMappingInodes includes those of closed files.
func (m *Mount) CountMappingInodes() int { return m.server.mappings.CountFiles() }

// InterceptPageUpdates makes function precede each notification of an update in place. evictPages drops the
// pages of that file without the knowledge of the mount. An error of function replaces the notification.
func (m *Mount) InterceptPageUpdates(function func(evictPages func()) error) {
	mappings := m.server.mappings
	mappings.InterceptStores(func(nodeID uint64) error {
		return function(func() { mappings.GetConnection().InvalidatePages(nodeID, 0, 0) })
	})
}

// SuspendCommits delays the commits of the stores to inode, which is mapped, until resume.
func (m *Mount) SuspendCommits(inode uint64) (resume func()) {
	return m.server.mappings.SuspendCommits(inode)
}

// SetRetentionTimeout replaces the time for which an expiry waits for the pipes of its dirty pages.
func (m *Mount) SetRetentionTimeout(timeout time.Duration) {
	m.server.mappings.SetRetentionTimeout(timeout)
}

// CountRetainedBlocks returns the number of those pipes.
func (m *Mount) CountRetainedBlocks() int { return m.server.mappings.CountRetainedBlocks() }

// InterceptRetrievals makes function precede each retrieval of a page for its writeback.
func (m *Mount) InterceptRetrievals(function func()) { m.server.mappings.InterceptRetrievals(function) }
