package mount

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/nereidfs/nereid/internal/fs"
)

// publicationQueue holds the publications of one node. One runs, and the requests that arrive meanwhile share the next.
// Otherwise each writeback would leave a request at the leader, and thousands of those delay the commits that they wait for.
type publicationQueue struct {
	mutex sync.Mutex
	// last is nil, or the latest publication, which belongs to state.
	last     *backgroundTask
	state    *inodeState
	hasBegun bool
}

// startPublication returns a task that ends once every other cache of the file shows the deferred changes of state.
func (c nodeCache) startPublication(state *inodeState) *backgroundTask {
	queue := &c.publications
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if queue.state != state {
		queue.last, queue.state = nil, state
	}
	previous := queue.last
	if previous != nil && !queue.hasBegun {
		return previous
	}
	queue.hasBegun = false
	version := c.getLiveVersion()
	queue.last = c.server.startTask(state, 0, func(ctx context.Context) error {
		if previous != nil {
			<-previous.done // Its timeout is earlier.
		}
		queue.mutex.Lock()
		queue.hasBegun = true
		queue.mutex.Unlock()
		err := c.publishChanges(ctx, state)
		// Another mount's refresh lasts as long as it has dirty pages to commit, and each commit makes a version.
		for errors.Is(err, context.DeadlineExceeded) && c.getLiveVersion().IsAfter(version) {
			version = c.getLiveVersion()
			ctx, cancel := c.server.withRequestTimeout(c.server.ctx, 0)
			err = c.publishChanges(ctx, state)
			cancel()
		}
		return err
	})
	return queue.last
}

func (c nodeCache) publishChanges(ctx context.Context, state *inodeState) error {
	if err := c.refreshOtherNodes(ctx); err != nil {
		return err
	}
	return c.server.fileSystem.WaitForCaches(ctx, &state.deferredChange)
}

// getLiveVersion returns the newest known version, or zero if the node has no current subscription.
func (c nodeCache) getLiveVersion() fs.ContentVersion {
	c.mutex.Lock()
	set := c.set
	c.mutex.Unlock()
	if set == nil {
		return fs.ContentVersion{}
	}
	version, _ := set.Confirm(canceledContext, fs.ContentVersion{}, false)
	return version
}

// publishUnlessBlocking publishes the deferred changes for a request that a refresh of this node may wait for.
// Another node may be doing the same, and each would wait for the other's refresh. So it returns early
// once isBlocking, which gets the duration of the wait, returns true. fsync, close and an unlock then wait instead.
func (c nodeCache) publishUnlessBlocking(ctx context.Context, state *inodeState, isBlocking func(time.Duration) bool) error {
	task, startTime := c.startPublication(state), time.Now()
	for !isBlocking(time.Since(startTime)) || !state.detachPublication(task) {
		select {
		case <-task.done:
			return task.err
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(blockedRefreshDelay):
		}
	}
	return nil
}

// publishTruncation is publishUnlessBlocking for a truncation, which must wait in full unless that is a deadlock.
func (c nodeCache) publishTruncation(ctx context.Context, state *inodeState) error {
	return c.publishUnlessBlocking(ctx, state, func(waitDuration time.Duration) bool {
		return waitDuration > truncationCycleDelay && c.refreshLock.isHeldLongerThan(kernelTimeout) && !c.canAcknowledgeByExpiry()
	})
}

// canAcknowledgeByExpiry reports whether no change has to wait for the node's blocked refresh. One through another node would.
func (c nodeCache) canAcknowledgeByExpiry() bool {
	c.mutex.Lock()
	isExpiryBlocked := c.isDroppingLongerThanLocked(kernelTimeout)
	c.mutex.Unlock()
	return !isExpiryBlocked && c.IsBlocked() && len(c.server.fileSystem.ListCaches(c.node.inode)) == 1
}
