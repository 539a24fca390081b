package mount

// Mappings, splices, copy_file_range and asynchronous reads use the kernel's
// cached pages or its cached size without a request, through any descriptor that
// is open for reading. While a node has one, the mount keeps three invariants:
//
//  1. No cached page is older than a change that has returned.
//  2. The cached size is at least the size after every change that has returned.
//     A size that is too high is harmless: it leads to a request.
//  3. The cached size does not exceed the end of the file in any cached page,
//     because the kernel fills the rest of that page with zeros.
//
// For the first two, the node is an fs.Cache, which the writers on other clients
// wait for. A writer on this mount refreshes the file's nodes before it replies.
// See size.go for the size, pagecache.go for the pages, and journal/design/page-cache.md.

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/mount/transfer"
)

// noLimit is above every size and offset.
const noLimit = math.MaxInt64

// kernelCache is what a node knows of the state that the kernel caches for it.
type kernelCache struct {
	// refreshLock serializes the corrections of that state. Its holder waits for the
	// kernel's page reads and writebacks, so neither may wait for the lock.
	refreshLock timedMutex
	// lastAttributes is the last reply, from which the mount answers its own calls.
	lastAttributes atomic.Pointer[fs.Attributes]
	// lastCallerID is the thread that last read pages, wrote, sought or locked through a handle.
	lastCallerID atomic.Uint32
	// loweringCount counts the running stats that lower the cached size. Until one ends, it can zero the rest of a page that is read later.
	loweringCount atomic.Int32
	// starvedReadCount is set by watchLowering. allocationCount counts the fallocate requests in service.
	starvedReadCount, allocationCount atomic.Int32
	// hasLimitedAppender is set by watchSizeLimit, until handleCount is 0.
	hasLimitedAppender atomic.Bool
	// hasAppended reports a write with O_APPEND since handleCount was last 0. fcntl can set that flag without a request.
	hasAppended    atomic.Bool
	copies         pageCopies
	sizes          transfer.SizeHistory
	lockedRequests lockedRequests
	publications   publicationQueue
	// deferredCopies maps a thread ID or a copyDestination to its deferredCopy.
	deferredCopies sync.Map

	// mutex guards the other fields.
	mutex                                 sync.Mutex
	handleCount, readerCount, writerCount int
	// set is nil unless the node has a reader or a limited appender.
	set *fs.CacheSet
	// version is the newest that the node has seen.
	version fs.ContentVersion
	sizeState
	stableSizeState
	loweringState
	truncationState
	expiryState
	pageState
	ownVersionState
	bufferedReadState
	currentCacheState
}

// timedMutex is a mutex that knows how long it has been held.
type timedMutex struct {
	mutex    sync.Mutex
	lockTime atomic.Pointer[time.Time]
}

func (m *timedMutex) lock() {
	m.mutex.Lock()
	m.lockTime.Store(new(time.Now()))
}

func (m *timedMutex) unlock() {
	m.lockTime.Store(nil)
	m.mutex.Unlock()
}

func (m *timedMutex) isHeldLongerThan(duration time.Duration) bool {
	lockTime := m.lockTime.Load()
	return lockTime != nil && time.Since(*lockTime) > duration
}

func (c *kernelCache) initialize() {
	c.minSize, c.loweredSize, c.shortReadEnd, c.unstableOffset = noLimit, noLimit, noLimit, noLimit
}

// nodeCache corrects the kernel's cache of one node of a regular file. It implements fs.Cache.
type nodeCache struct {
	*kernelCache
	server *server
	node   *node
}

func (s *server) getCache(target *node) nodeCache {
	return nodeCache{kernelCache: &target.cache, server: s, node: target}
}

// countHandle records that a handle with the open flags has been added or, with a delta of -1, removed.
func (c nodeCache) countHandle(flags uint32, delta int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.handleCount += delta
	if flags&unix.O_ACCMODE != unix.O_WRONLY {
		c.readerCount += delta
	}
	if flags&unix.O_ACCMODE != unix.O_RDONLY {
		c.writerCount += delta
	}
	if flags&unix.O_ACCMODE == unix.O_RDWR && !c.mayBeDirty {
		c.mayBeDirty, c.pageTimestamp = true, 0 // The cached pages have no copies.
	}
	if c.handleCount == 0 {
		c.hasLimitedAppender.Store(false)
	}
	if !c.needsSubscriptionLocked() {
		c.unsubscribeLocked()
	}
	if c.handleCount == 0 {
		c.mayBeDirty, c.isSharedMemory = false, false
		c.hasAppended.Store(false)
		c.deferredCopies.Clear()
		c.server.copyBudget.discardCopies(c.node, math.MaxUint64)
	}
}

func (c *kernelCache) needsSubscriptionLocked() bool {
	return c.readerCount > 0 || c.hasLimitedAppender.Load()
}

// subscribe makes the node a cache of its file if it needs that, and returns c.set. confirmVersion must follow.
func (c nodeCache) subscribe() *fs.CacheSet {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.set == nil && c.needsSubscriptionLocked() {
		c.set = c.server.fileSystem.AddCache(c.node.inode, c)
		c.subscriptionNumber++
	}
	return c.set
}

func (c nodeCache) unsubscribeLocked() {
	if c.set != nil {
		c.set.RemoveCache(c)
		c.set = nil
	}
}

// confirmVersion raises c.version to at least observed. If the node is
// subscribed, the writer of any later version then waits for Refresh.
func (c nodeCache) confirmVersion(ctx context.Context, observed fs.ContentVersion) (err error) {
	c.mutex.Lock()
	set, hasPages := c.set, c.hasPages
	c.mutex.Unlock()
	if set != nil {
		observed, err = set.Confirm(ctx, observed, hasPages || c.hasLimitedAppender.Load())
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if observed.IsAfter(c.version) {
		c.version = observed
	}
	return err
}

// adoptLiveVersionLocked includes the changes whose writers have not waited for the node since the last confirmVersion.
// It reports false if that needs the cluster.
func (c *kernelCache) adoptLiveVersionLocked() bool {
	if c.set == nil {
		return true
	}
	version, err := c.set.Confirm(canceledContext, fs.ContentVersion{}, false)
	if version.IsAfter(c.version) {
		c.version = version
	}
	return err == nil
}

// correctCache makes the invariants hold for c.version, and returns that. The caller holds
// refreshLock. raisedSize is the size to which the kernel may be about to raise its own, or 0.
func (c nodeCache) correctCache(raisedSize int64) fs.ContentVersion {
	for {
		version := c.applyVersion(raisedSize)
		c.mutex.Lock()
		isOutdated := c.isBelowShownSizeLocked(version)
		c.mutex.Unlock()
		if !isOutdated {
			return version
		}
	}
}

// applyVersion is one attempt of correctCache.
func (c nodeCache) applyVersion(raisedSize int64) fs.ContentVersion {
	c.mutex.Lock()
	isSubscribed := !c.needsInflationLocked() && (!c.isInflated || c.adoptLiveVersionLocked())
	version, resizeSequence, hasReader := c.version, c.resizeSequence, c.readerCount > 0
	// A reply that changed the size would discard and zero cached bytes at an unknown time.
	usesPages := hasReader && (c.hasPages || c.mayBeDirty)
	needsLowering := (c.isInflated || (usesPages || c.hasLimitedAppender.Load()) && raisedSize == 0 && c.maxSize > version.Length) && isSubscribed
	c.mutex.Unlock()
	c.waitForBufferedReads(version.Timestamp, true)
	c.dropOutdatedPages(version)
	updateCount, isCurrent := c.admitVersion(version)
	if isCurrent && needsLowering {
		c.setExactSize(version, resizeSequence)
	}
	if isCurrent && hasReader {
		c.raiseSize(version.Length)
	}
	if usesPages {
		c.stabilizePages(version, updateCount)
	}
	return version
}

func (c nodeCache) refreshCache(ctx context.Context, observed fs.ContentVersion) error {
	period, err := c.confirmPeriod(ctx, observed)
	if err != nil {
		return err
	}
	if _, isAdmitted := c.admitUnchangedSize(); !isAdmitted {
		c.refreshInPeriod(period)
	}
	return nil
}

// Refresh implements fs.Cache.
func (c nodeCache) Refresh(ctx context.Context, version fs.ContentVersion) error {
	if !c.server.cacheTasks.BeginTask() {
		return nil
	}
	defer c.server.cacheTasks.EndTask()
	period, err := c.confirmPeriod(ctx, version)
	if err != nil {
		return err
	}
	// After an outage, every open file is refreshed at once, and a correction can take a thread.
	if err := c.server.refreshSlots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer c.server.refreshSlots.Release(1)
	c.refreshInPeriod(period)
	c.server.settleSizes(c.node)
	return nil
}

// refreshOtherNodes follows a change through this node. Each name of a file, and each appender, has its own node.
func (c nodeCache) refreshOtherNodes(ctx context.Context) error {
	for _, cache := range c.server.fileSystem.ListCaches(c.node.inode) {
		if cache == fs.Cache(c) {
			continue
		}
		if err := cache.Refresh(ctx, fs.ContentVersion{}); err != nil {
			return err
		}
	}
	return nil
}

// completeChange must precede the reply to a request of threadID that has changed
// the file's bytes, and after which the kernel raises its cached size to endOffset.
func (c nodeCache) completeChange(ctx context.Context, threadID uint32, endOffset int64) error {
	err := c.confirmChange(ctx, threadID)
	if err == nil {
		c.admitChange(threadID, endOffset)
	}
	return err
}

// confirmChange is the part of completeChange that can fail.
func (c nodeCache) confirmChange(ctx context.Context, threadID uint32) error {
	c.recordLockedRequest(threadID)
	if err := c.refreshOtherNodes(ctx); err != nil {
		return err
	}
	return c.confirmVersion(ctx, fs.ContentVersion{})
}

// admitChange is the part of completeChange that waits for the node's pages.
func (c nodeCache) admitChange(threadID uint32, endOffset int64) {
	c.refreshLock.lock()
	defer c.refreshLock.unlock()
	c.sizes.RecordGrowth(endOffset)
	resizeSequence := c.getTruncationState().resizeSequence
	version := c.correctCache(endOffset)
	c.mutex.Lock()
	hasOutdatedOffset := c.readerCount > 0 && min(endOffset, c.maxSize) > version.Length && !c.isInflated && !c.needsInflationLocked()
	c.mutex.Unlock()
	if hasOutdatedOffset {
		// The kernel drops the written pages before its raise. A readahead of those would delay that until the short page was cached.
		c.setExactSize(version, resizeSequence)
	}
	c.admitWriteEnd(threadID, endOffset)
}
