package mount

// An expiry must drop the dirty pages, so their writebacks are answered before their commits. But munmap and
// exit wait only for writebacks, and promise that the stores are committed. So one writeback of the node is
// held until all those commits have ended. A blocked invalidation keeps each of its pages locked and unmapped.
// A splice takes a page without that lock; see splicebarrier.go.

import (
	"os"
	"time"
)

const (
	// maxHeldPageCount bounds the held pages of a mount.
	maxHeldPageCount = 1024
	// minHeldPageCount is the least that a held writeback counts for, so that they leave half of the background slots free.
	minHeldPageCount = 2 * maxHeldPageCount / maxBackgroundRequestCount
)

// waitForCommit waits for the commit of data at offset, unless the node must drop its pages first.
// It then keeps the stores in the mount, and reports true.
func (c nodeCache) waitForCommit(state *inodeState, commit *backgroundTask, data []byte, offset int64) (isDetached bool) {
	for !c.isExpiring() {
		select {
		case <-commit.done:
			return false
		case <-time.After(outagePollInterval):
		}
	}
	if release := c.holdWriteback(offset, int64(len(data))); release != nil {
		defer release()
		<-commit.done
		// This must not wait for the expiry: a truncation or an fsync holds back its other writebacks until this one is answered.
		state.waitForCommits()
		return false
	}
	isDetached = state.detachCommit(commit, data, offset, func(err error) {
		if err == nil {
			publication := c.startPublication(state)
			if state.detachPublication(publication) {
				return
			}
			err = publication.err
		}
		if err != nil {
			state.recordFailure(err, nil)
		}
	})
	if !isDetached {
		<-commit.done
	}
	return isDetached
}

// holdWriteback makes a writeback the held one, unless the node has one or the mount has too many threads. It then returns nil.
func (c nodeCache) holdWriteback(offset, length int64) (release func()) {
	s, pageLength := c.server, int64(os.Getpagesize())
	held := &pageInterval{offset, roundUpToPage(offset + length)}
	pageCount := max(minHeldPageCount, (held.endOffset-offset)/pageLength)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.heldWriteback != nil || !s.connection.heldPageSlots.TryAcquire(pageCount) {
		return nil
	}
	c.heldWriteback = held
	for ; offset < held.endOffset; offset += pageLength {
		c.startInvalidationLocked(pageInterval{offset, offset + pageLength}, func() {})
	}
	return func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.heldWriteback = nil
		s.connection.heldPageSlots.Release(pageCount)
	}
}

func (c *kernelCache) getHeldWriteback() *pageInterval {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.heldWriteback
}
