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
