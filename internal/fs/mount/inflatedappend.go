package mount

// A cut-off mount inflates the cached size, from which the kernel derives the offset of an
// append and the file position after it. The kernel reads that size under the inode lock,
// so the mount holds the lock until the size is exact again.

import (
	"context"
	"fmt"
	"syscall"
	"time"

	"github.com/nereidfs/nereid/internal/fs"
)

// maxSuspensionCount bounds the nodes with suspended appends, each of which takes a thread.
const maxSuspensionCount = 2048

// suspensionTimeout bounds the wait for the inode lock, because the inflation must precede the end of the writers' wait.
const suspensionTimeout = 20 * time.Millisecond

// suspendAppends blocks the node's appends in the kernel until the size is exact, or that has timed out. It is part of Expire.
func (c nodeCache) suspendAppends() {
	s := c.server
	if c.node.appenderCount.Load() == 0 && !c.hasAppended.Load() || !s.suspensionSlots.TryAcquire(1) {
		return
	}
	isLocked := c.startWithInodeLock(func() {
		defer s.suspensionSlots.Release(1)
		defer c.lockedRequests.beginRequest().endRequest()
		ctx, cancel := context.WithTimeout(s.ctx, requestTimeout)
		defer cancel()
		if c.deflateSize(ctx) != nil {
			c.suspensionFailureTime.Store(new(time.Now()))
		}
	})
	hasResult := make(chan struct{})
	go func() {
		defer close(hasResult)
		if !<-isLocked {
			s.suspensionSlots.Release(1)
		}
	}()
	if c.lockedRequests.count.Load() == 0 {
		select {
		case <-hasResult:
		case <-time.After(suspensionTimeout):
		}
	}
}

// deflateSize returns once the subscription has been renewed and the cached size corrected.
func (c nodeCache) deflateSize(ctx context.Context) error {
	for {
		expiryCount := c.getExpiryCount()
		if err := c.subscribeAndLock(ctx, fs.ContentVersion{}); err != nil {
			return err
		}
		c.correctCache(0)
		c.refreshLock.unlock()
		// The first renewal after an outage can arrive so late that it expires at once.
		if c.getExpiryCount() == expiryCount {
			return nil
		}
	}
}

// checkInflatedOffset fails the first request of an O_APPEND write that suspendAppends has not blocked, and whose
// offset is therefore the inflated size. The error is EINTR once a retry would get the exact size.
func (c nodeCache) checkInflatedOffset(ctx context.Context, threadID uint32, offset int64) error {
	if c.hasAppended.Store(true); offset < fs.MaxFileSize {
		return nil
	}
	if failureTime := c.suspensionFailureTime.Load(); failureTime != nil && time.Since(*failureTime) < kernelTimeout {
		return fmt.Errorf("the subscription to inode %#x was not renewed: %w", c.node.inode, syscall.EIO)
	}
	c.recordLockedRequest(threadID)
	if err := c.deflateSize(ctx); err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch {
	case c.version.Length >= fs.MaxFileSize:
		return nil
	case c.isInflated:
		return fmt.Errorf("cannot lower the cached size of inode %#x: %w", c.node.inode, syscall.ESTALE)
	}
	return errInterrupted
}
