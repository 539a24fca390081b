package mount

// The kernel zeroes the part of a cached page that lies beyond its cached size, in place and without
// a request: at a writeback, and after a reply that changes the size. Those zeros are not stores.
//
// The stable size is the offset below which that cannot happen. A page that has bytes of the file
// beyond it is unstable. A writeback ignores the zeros in such bytes, and the page is dropped before
// any call returns that would entitle a program to store there.

import "github.com/nereidfs/nereid/internal/fs"

// stableSizeState is the part of kernelCache that describes the stable size.
type stableSizeState struct {
	stableSize int64
	// unstableOffset is the lowest offset of an unstable byte that may be cached, or noLimit.
	unstableOffset int64
	// admittedVersion is the newest version that a refresh or a SETATTR reply has begun to give to the kernel.
	admittedVersion fs.ContentVersion
}

// storeSuppliedPages copies the pages of a read at offset, of which length bytes are within the file.
func (c nodeCache) storeSuppliedPages(pages []byte, offset int64, length int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.mayBeDirty {
		return
	}
	clear(pages[length:])
	c.copies.replacePages(pages, offset)
	stableSize := c.stableSize
	if update := c.update; update != nil && update.mayZeroPages() {
		stableSize = min(stableSize, update.zeroedOffset)
	}
	if endOffset := offset + int64(length); endOffset > stableSize {
		c.markUnstableLocked(max(offset, stableSize), endOffset)
	}
}

func (c *kernelCache) markUnstableLocked(offset, endOffset int64) {
	if c.copies.markUnstable(offset, endOffset) {
		c.unstableOffset = min(c.unstableOffset, offset)
	}
}

// setStableSizeLocked must precede whatever lowers the cached size to size, and follow whatever raises it.
func (c *kernelCache) setStableSizeLocked(size int64) {
	if size < c.stableSize {
		// The kernel discards the later pages.
		c.markUnstableLocked(size, roundUpToPage(size))
	}
	c.stableSize = size
}

// admitVersion reports whether the size of version is still to be given to the kernel. A truncation may have given it a later one.
func (c *kernelCache) admitVersion(version fs.ContentVersion) (updateCount int, isCurrent bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.admittedVersion.IsAfter(version) {
		return c.updateCount, false
	}
	c.admittedVersion = version
	return c.updateCount, true
}

// stabilizePages follows the raise of the cached size for version, and drops the unstable pages.
// updateCount is the result of admitVersion. The caller holds refreshLock.
func (c nodeCache) stabilizePages(version fs.ContentVersion, updateCount int) {
	c.waitForResize()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	// A later SETATTR reply has set the stable size itself.
	if c.updateCount == updateCount && !c.admittedVersion.IsAfter(version) && (!c.isInflated || version.Length > c.stableSize) {
		c.setStableSizeLocked(version.Length)
	}
	if offset := c.unstableOffset; offset != noLimit {
		c.unstableOffset = noLimit
		c.dropPagesLocked(min(offset, c.shortReadEnd))
	}
}
