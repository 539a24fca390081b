package mount

// From before the request of a truncation until after its reply, the kernel holds the inode lock,
// holds back the inode's writebacks, and discards every other size that the mount gives it. Whatever
// drops a dirty page meanwhile waits for that reply, so the truncation of a node that may have one waits
// for no correction of that node. The kernel drops the pages itself when the reply changes the size.

import (
	"context"
	"errors"
	"time"

	"github.com/nereidfs/nereid/internal/fs"
)

// errTruncated means that a size is outdated because of an expiry, or of a truncation through the same node.
var errTruncated = errors.New("a truncation has replaced the size")

// truncationState is the part of kernelCache that describes the truncation in service.
type truncationState struct {
	// resizeSequence rises by 1 at the request and at the reply, so it is odd in between. An expiry adds 2.
	resizeSequence        uint64
	isTruncationCommitted bool
	// truncationDropsPages reports that the node had no dirty page at the request, and must get none.
	truncationDropsPages bool
}

func (c *kernelCache) getTruncationState() truncationState {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.truncationState
}

// mayLowerLocked reports whether the cached size may be lowered to a size that was read at resizeSequence.
// After a later truncation, that would discard the stores beyond an outdated end of the file.
func (c *kernelCache) mayLowerLocked(resizeSequence uint64) bool {
	return c.resizeSequence == resizeSequence && resizeSequence%2 == 0 && c.runningExpiryCount == 0
}

func (c *kernelCache) mayLower(resizeSequence uint64) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.mayLowerLocked(resizeSequence)
}

// beginTruncation reports whether the truncation may wait for refreshLock. endTruncation must follow.
func (c *kernelCache) beginTruncation() (dropsPages bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.truncationState = truncationState{resizeSequence: c.resizeSequence + 1, truncationDropsPages: !c.mayBeDirty}
	return c.truncationDropsPages
}

func (c *kernelCache) recordTruncationCommit() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isTruncationCommitted = true
}

func (c *kernelCache) endTruncation() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.truncationState, c.cancelTruncation = truncationState{resizeSequence: c.resizeSequence + 1}, nil
}

// prepareOpen precedes the reply to an OPEN that countHandle has recorded.
func (c nodeCache) prepareOpen(ctx context.Context, observed fs.ContentVersion) error {
	for c.isWritablyOpen() && c.getTruncationState().truncationDropsPages {
		if err := c.waitBeforeRetry(ctx); err != nil {
			return err
		}
	}
	return c.refreshCache(ctx, observed)
}

// attributeChange commits a SETATTR request.
type attributeChange func(context.Context) (*fs.Attributes, error)

// applyUpdate runs change for a SETATTR request of threadID, and returns the attributes for the reply.
func (c nodeCache) applyUpdate(ctx context.Context, threadID uint32, isTruncation bool, change attributeChange) (attributes *fs.Attributes, err error) {
	if !c.node.isRegular {
		return change(ctx)
	}
	c.server.inodes.findState(c.node.inode).waitForCommits()
	c.recordExclusiveRequest()
	request := c.lockedRequests.beginRequest()
	update := c.beginUpdate(threadID)
	dropsPages := !isTruncation || c.beginTruncation()
	if isTruncation {
		defer c.endTruncation()
	}
	if dropsPages {
		defer request.endRequest()
		attributes, err = c.updateAndRefresh(ctx, update, isTruncation, change)
	} else {
		defer c.endRequestUnlessBlocking(request)
		attributes, err = c.truncateWithDirtyPages(ctx, update, change)
	}
	if err != nil {
		c.forgetUpdate(update)
	}
	return attributes, err
}

// endRequestUnlessBlocking bounds the wait for a change of the cached size, which may be waiting for a dirty page.
// The kernel makes such a change before it touches any page.
func (c nodeCache) endRequestUnlessBlocking(request *lockedRequests) {
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		request.endRequest()
	}()
	select {
	case <-ended:
	case <-time.After(inodeLockTimeout):
	}
}

func (c nodeCache) updateAndRefresh(ctx context.Context, update *attributeUpdate, isTruncation bool, change attributeChange) (*fs.Attributes, error) {
	var pending fs.PendingChange
	attributes, err := change(pending.Defer(ctx))
	if err != nil {
		return nil, err
	}
	if isTruncation {
		c.recordTruncationCommit()
	}
	if err := c.server.fileSystem.WaitForCaches(ctx, &pending); err != nil {
		return nil, err
	}
	if err := c.refreshOtherNodes(ctx); err != nil {
		return nil, err
	}
	for {
		if err := c.subscribeAndLock(ctx, attributes.GetContentVersion()); err != nil {
			return nil, err
		}
		expiryCount := c.getExpiryCount()
		c.correctCache(noLimit)
		reply := c.prepareUpdateReply(update, attributes, expiryCount, false)
		c.refreshLock.unlock()
		if reply != nil {
			return reply, nil
		}
	}
}

func (c nodeCache) truncateWithDirtyPages(ctx context.Context, update *attributeUpdate, change attributeChange) (*fs.Attributes, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	c.mutex.Lock()
	c.cancelTruncation = cancel
	c.mutex.Unlock()
	state := c.server.inodes.findState(c.node.inode)
	attributes, err := change(state.deferredChange.Defer(ctx))
	if err != nil {
		return nil, err
	}
	c.recordTruncationCommit()
	if err := c.publishTruncation(ctx, state); err != nil {
		return nil, err
	}
	for {
		expiryCount := c.getExpiryCount()
		c.subscribe()
		if err := c.confirmVersion(ctx, attributes.GetContentVersion()); err != nil {
			return nil, err
		}
		c.waitForBufferedReads(attributes.Version, false)
		// A stat that has lowered the size discards the pages beyond it until it returns. It can also be waiting for a dirty page.
		pollKernel(ctx, func() bool { return c.loweringCount.Load() == 0 })
		if reply := c.prepareUpdateReply(update, attributes, expiryCount, true); reply != nil {
			return reply, nil
		}
		if err := c.waitBeforeRetry(ctx); err != nil {
			return nil, err
		}
	}
}

// prepareUpdateReply returns the reply to update, whose commit has given attributes.
// It returns nil if the subscription has expired since expiryCount was read.
func (c nodeCache) prepareUpdateReply(update *attributeUpdate, attributes *fs.Attributes, expiryCount int, resizesDirtyPages bool) *fs.Attributes {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.expiryCount != expiryCount || c.needsInflationLocked() {
		return nil
	}
	if c.isInflated && c.version.IsAfter(c.admittedVersion) {
		c.admittedVersion = c.version // Its writer may not have waited for this node.
	}
	// The size of a later version belongs here only if its refresh can no longer wait for this reply.
	if version := attributes.GetContentVersion(); version.IsAfter(c.admittedVersion) {
		c.admittedVersion = version
	}
	update.size, update.replyTime = min(c.admittedVersion.Length, c.version.Length), time.Now()
	update.resizesDirtyPages, update.zeroedOffset = resizesDirtyPages, c.stableSize
	c.updateCount++
	c.setStableSizeLocked(update.size)
	c.recordExactReplyLocked()
	c.recordSizeLocked(update.size)
	c.allowSizeLocked(update.size)
	c.recordRaiseLocked(update.threadID, update.size)
	return replaceSize(attributes, update.size)
}
