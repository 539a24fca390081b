package sizecache

// A write is outdated if it began before a truncation, and so raises the cached size beyond the end of the file.
// The kernel first locks the pages at the offset of that write. If a page read has one of them locked, neither can
// proceed: the raise would expose the zeros of a short reply. So a splice that begins after the truncation has
// returned must not overlap such a write. Refresh waits for the write, or else the splice does, at the gate.

import (
	"context"
	"time"
)

// outdatedWriteTimeout bounds the wait of a refresh, for which the write can in turn be waiting.
const outdatedWriteTimeout = 200 * time.Millisecond

// mayHaveOutdatedWriteLocked reports whether a write in progress may raise the cached size beyond the end of the file.
func (c *Cache) mayHaveOutdatedWriteLocked() bool {
	// An append takes its offset from the cached size before it sends a request. A resize has the inode lock, which excludes it.
	mayHaveOutdatedAppend := c.hasShrunk && c.appenderCount > 0 && c.resizeCount == 0
	return mayHaveOutdatedAppend || c.unappliedRaise.size > c.version.Length
}

// waitForOutdatedWritesLocked returns once no write is outdated. The mutex is released meanwhile.
func (c *Cache) waitForOutdatedWritesLocked(ctx context.Context) error {
	for c.mayHaveOutdatedWriteLocked() {
		c.startLockBarrierLocked()
		if err := c.changed.Wait(ctx, &c.mutex); err != nil {
			return err
		}
	}
	return nil
}

// excludeOutdatedWritesLocked returns once no later splice can overlap an outdated write. The mutex is released meanwhile.
func (c *Cache) excludeOutdatedWritesLocked(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, outdatedWriteTimeout)
	defer cancel()
	if c.waitForOutdatedWritesLocked(ctx) != nil {
		c.mutex.Unlock()
		defer c.mutex.Lock()
		c.table.config.Gate.Close()
	}
}
