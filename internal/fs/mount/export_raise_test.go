package mount

// GetUnappliedRaise returns the highest size that the mount expects a reply to give to inode, or 0.
func (m *Mount) GetUnappliedRaise(inode uint64) (size int64) {
	for _, cache := range m.server.fileSystem.ListCaches(inode) {
		c := cache.(nodeCache)
		c.mutex.Lock()
		size = max(size, c.getRaisedSizeLocked())
		c.mutex.Unlock()
	}
	return size
}

// HasLockedPage reports whether an expiry has left an invalidation at a page of cache.
func HasLockedPage(cache any) bool { return cache.(nodeCache).countLockedPages(0) > 0 }
