package mount

// From before the request of a truncation until after its reply, the kernel holds the inode lock,
// holds back the inode's writebacks, and discards every other size that the mount gives it. So a
// refresh can be waiting for that reply, behind a dirty page or a page read, and a truncation waits
// for no refresh of its own node. The kernel drops the pages itself when the reply changes the size.

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/net/wire"
)

const (
	// pageReadCycleDelay exceeds the time for which a dead or cut-off mount delays a change.
	pageReadCycleDelay = wire.SubscriptionDuration + 150*time.Millisecond
	// truncationCycleDelay leaves an expiry (see IsBlocked) and the failure of a buffered read time to end a cycle first.
	truncationCycleDelay = pageReadCycleDelay + 150*time.Millisecond
)

// errTruncated means that a size is outdated because of an expiry, or of a truncation through the same node.
var errTruncated = errors.New("a truncation has replaced the size")

// truncationState is the part of kernelCache that describes the truncation in service.
type truncationState struct {
	// resizeSequence rises by 1 at the request and at the reply, so it is odd in between. An expiry adds 2.
	resizeSequence uint64
	// truncationCommitTime is zero until the commit.
	truncationStartTime, truncationCommitTime time.Time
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

// beginTruncation records a truncation that cancel ends. endTruncation must follow.
func (c *kernelCache) beginTruncation(cancel context.CancelFunc) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.resizeSequence, c.cancelTruncation, c.truncationStartTime = c.resizeSequence+1, cancel, time.Now()
}

// isTruncationCutOffLocked reports whether a truncation is in service, and has waited for longer than it would with a reachable cluster.
func (c *kernelCache) isTruncationCutOffLocked() bool {
	if c.truncationCommitTime.IsZero() {
		return c.cancelTruncation != nil && time.Since(c.truncationStartTime) > outageReplyTimeout
	}
	return time.Since(c.truncationCommitTime) > 2*truncationCycleDelay
}

// cancelCutOffTruncation makes the kernel send the writebacks that such a truncation holds back.
func (c *kernelCache) cancelCutOffTruncation() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isTruncationCutOffLocked() {
		c.cancelTruncation()
	}
}

func (c *kernelCache) recordTruncationCommit() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.truncationCommitTime = time.Now()
}

func (c *kernelCache) endTruncation() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.truncationState, c.cancelTruncation = truncationState{resizeSequence: c.resizeSequence + 1}, nil
}

// waitToLowerSize serves a page read of a file that ends at size, below the cached size, when mayLower is false for
// state. It returns errTruncated once the pages must be read again, and nil if the short reply is possible as it is.
func (c nodeCache) waitToLowerSize(ctx context.Context, size int64, state truncationState) error {
	if state.resizeSequence%2 == 1 {
		if cachedSize, _ := c.readCachedSize(noLimit); cachedSize <= size && c.getTruncationState().resizeSequence == state.resizeSequence {
			return nil
		}
	}
	for {
		if err := c.waitBeforeRetry(ctx); err != nil {
			return err
		}
		switch current := c.getTruncationState(); {
		case current != state || current.resizeSequence%2 == 0:
			return errTruncated
		case state.truncationCommitTime.IsZero() || time.Since(state.truncationCommitTime) < pageReadCycleDelay:
		case len(c.listBufferedReads(noLimit)) > 0:
			return fmt.Errorf("the truncation of inode %#x has not lowered its cached size within %s", c.node.inode, pageReadCycleDelay)
		}
	}
}

// attributeChange commits a SETATTR request.
type attributeChange func(context.Context) (*fs.Attributes, error)

// applyUpdate runs change for the SETATTR request with header, and returns the attributes for the reply.
func (c nodeCache) applyUpdate(ctx context.Context, header *fuse.InHeader, isTruncation bool, change attributeChange) (attributes *fs.Attributes, err error) {
	if !c.node.isRegular {
		return change(ctx)
	}
	c.server.inodes.findState(c.node.inode).waitForCommits()
	c.recordExclusiveRequest()
	request := c.lockedRequests.beginRequest()
	update := c.beginUpdate(header.Pid)
	if isTruncation {
		attributes, err = c.truncateFile(ctx, update, change)
		c.endRequestUnlessBlocking(request)
	} else {
		attributes, err = c.updateAndRefresh(ctx, update, change)
		request.endRequest()
	}
	if err != nil {
		c.forgetUpdate(update)
	} else {
		c.server.connection.replyCallbacks.Store(header.Unique, c.watchCaller(update))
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

func (c nodeCache) updateAndRefresh(ctx context.Context, update *attributeUpdate, change attributeChange) (*fs.Attributes, error) {
	attributes, err := change(ctx)
	if err != nil {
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

func (c nodeCache) truncateFile(ctx context.Context, update *attributeUpdate, change attributeChange) (*fs.Attributes, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	c.beginTruncation(cancel)
	defer c.endTruncation()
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
func (c nodeCache) prepareUpdateReply(update *attributeUpdate, attributes *fs.Attributes, expiryCount int, isTruncation bool) *fs.Attributes {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	// An expiry that is still dropping pages may be waiting for this reply, and waits for its application before it inflates the size.
	precedesInflation := isTruncation && c.isDroppingLongerThanLocked(outageReplyTimeout) &&
		c.droppingCount == c.runningExpiryCount && c.set != nil && !c.set.HasExpired()
	if c.expiryCount != expiryCount || c.needsInflationLocked() && !precedesInflation {
		return nil
	}
	if (c.isBelowShownSizeLocked(c.admittedVersion) || c.isInflated || precedesInflation) && c.version.IsAfter(c.admittedVersion) {
		c.admittedVersion = c.version // Its writer may not have waited for this node.
	}
	// The size of a later version belongs here only if its refresh can no longer wait for this reply.
	if version := attributes.GetContentVersion(); version.IsAfter(c.admittedVersion) {
		c.admittedVersion = version
	}
	update.size, update.replyTime = min(c.admittedVersion.Length, c.version.Length), getActiveTime()
	update.resizesDirtyPages, update.zeroedOffset = isTruncation, c.stableSize
	// The reply replaces the size of a raise that is only waiting for a page.
	c.updateCount, c.storedSize = c.updateCount+1, min(c.storedSize, update.size)
	c.setStableSizeLocked(update.size)
	c.recordExactReplyLocked()
	if update.requestNumber = c.exactRequestNumber; isTruncation {
		c.truncationRequestNumber = update.requestNumber
	}
	c.recordSizeLocked(update.size)
	c.allowSizeLocked(update.size)
	c.recordRaiseLocked(update.threadID, update.size)
	return replaceSize(attributes, update.size)
}
