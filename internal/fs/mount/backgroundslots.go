package mount

// Asynchronous writes and writebacks share the connection's background slots, and the kernel gives a free one
// to a writeback first. If writes hold every slot and wait for a refresh, which waits for a writeback, one
// of them must end. It then drops only its own pages, and its refresh continues in the background.

import (
	"context"
	"sync"
	"time"
)

// slotStallDelay is the time without the end of a write after which the writes in all slots are presumed to be deadlocked.
const slotStallDelay = 20 * time.Millisecond

// backgroundSlots follows the direct WRITE requests in service, and the direct reads that wait for a refresh.
// A synchronous one needs no slot, but counts too.
type backgroundSlots struct {
	mutex      sync.Mutex
	writeCount int
	// progressTime is when a write last began or ended, or was told to.
	progressTime time.Time
}

func (b *backgroundSlots) addWrites(count int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.writeCount += count; b.writeCount >= maxBackgroundRequestCount {
		b.progressTime = time.Now()
	}
}

// claimStall reports true, to one caller in each slotStallDelay, if writes have held every slot for that long.
func (b *backgroundSlots) claimStall() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	isStalled := b.writeCount >= maxBackgroundRequestCount && time.Since(b.progressTime) > slotStallDelay
	if isStalled {
		b.progressTime = time.Now()
	}
	return isStalled
}

// waitUnlessStalled reports true once task has ended, and false if its request must free its slot and mayEnd permits that.
func (b *backgroundSlots) waitUnlessStalled(task *backgroundTask, mayEnd func() bool) bool {
	for {
		select {
		case <-task.done:
			return true
		case <-time.After(slotStallDelay):
		}
		if mayEnd() && b.claimStall() {
			return false
		}
	}
}

// runUnlessStalled runs step, which can wait for a writeback. It reports false, and leaves step running, if w must free its slot.
func (w *directWrite) runUnlessStalled(step func(context.Context) error) (isDone bool, _ error) {
	s := w.server
	if w.isSynchronous || !s.copyBudget.hasCopies() {
		ctx := s.beginRequest(0)
		defer s.endRequest(ctx, &w.input.InHeader)
		return true, step(ctx)
	}
	task := s.startTask(w.handle.inode, 0, step)
	// After the last request of a call that holds the inode lock, the kernel raises its size, which step has yet to admit.
	if !s.connection.backgroundSlots.waitUnlessStalled(task, func() bool { return !w.hasInodeLock || w.cache.lockedRequests.count.Load() > 1 }) {
		return false, nil
	}
	return true, task.err
}

// refreshUnlessStalled runs refresh after the commit of w.
func (w *directWrite) refreshUnlessStalled(refresh func(context.Context) error) error {
	if isDone, err := w.runUnlessStalled(refresh); isDone {
		return err
	}
	s, written := w.server, pageInterval{w.request.Offset, w.getSpan().endOffset}
	caches := s.fileSystem.ListCaches(w.handle.node.inode)
	// A page that has become dirty since the submission needs a slot too.
	_, _ = w.runUnlessStalled(func(context.Context) error {
		for _, cache := range caches {
			if cache, isNode := cache.(nodeCache); isNode {
				s.connection.invalidateInterval(cache.node.id, written)
			}
		}
		return nil
	})
	return nil
}
