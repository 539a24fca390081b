package fs

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/fs/delegation"
	"github.com/nereidfs/nereid/internal/fs/locktable"
	"github.com/nereidfs/nereid/internal/fs/schema"
)

// openTable holds the inodes that this client has open or pinned.
type openTable struct {
	newStream   func(inode uint64) *delegation.Stream
	callTimeout time.Duration

	mutex sync.Mutex
	// generation rises after each read of the epoch.
	generation uint64
	inodes     map[uint64]*openInode
	// sharedMemoryUsers can include former users.
	sharedMemoryUsers []sharedMemoryUser
	lastCloseNumber   uint32
}

// openInode is shared by all handles of an inode. It is in the table while it
// has a handle or may have a pin.
type openInode struct {
	inode       uint64
	stream      *delegation.Stream
	callTimeout time.Duration
	// semaphore serializes the changes to the inode's pin and locks.
	semaphore *clock.CallMutex
	// lockWaiters has its own mutex.
	lockWaiters lockWaiters
	// cacheMutex guards cacheSet, which is nil while the inode has no Cache.
	cacheMutex sync.Mutex
	cacheSet   *CacheSet
	writable   writableCacheState
	merges     mergeQueue
	batches    batchQueue
	// project is nil until a write has needed it.
	project atomic.Pointer[knownProject]

	// The other fields are guarded by openTable.mutex.
	handleCount int
	// generation is the generation in which handleCount last rose from 0.
	generation uint64
	// pinSessionID is the session that may have a pin, or 0. isPinConfirmed reports that it has.
	pinSessionID   uint64
	isPinConfirmed bool
	// isLinkable reports an unnamed file that may get its first name.
	isLinkable bool
	// holders keeps the holders of an expired session until their file is closed, because they fence it.
	holders []lockHolder
	// scheduledReleases are applied by the next change of the lock table.
	scheduledReleases []lockRelease
	// guardedInodes have had a change with an unknown outcome while this inode had holders. See FileSystem.RetainLocksUntilSettled.
	guardedInodes []uint64
	// sharedMemory is reset by the last close. A mount drops the earlier pages at the next open with O_RDWR.
	sharedMemory sharedMemoryState
}

func (o *openInode) runExclusively(ctx context.Context, action func(context.Context) error) error {
	ctx, cancel := clock.WithCallTimeout(ctx, o.callTimeout)
	defer cancel()
	if err := o.semaphore.Lock(ctx); err != nil {
		return err
	}
	defer o.semaphore.Unlock()
	return action(ctx)
}

func (t *openTable) getGeneration() uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.generation
}

// endGeneration begins a new generation, and returns the one that has ended.
func (t *openTable) endGeneration() uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.generation++
	return t.generation - 1
}

// findInode returns the entry of inode, or nil.
func (t *openTable) findInode(inode uint64) *openInode {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.inodes[inode]
}

func (t *openTable) listInodes() []uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Sorted(maps.Keys(t.inodes))
}

func (t *openTable) hasHandle(inode uint64) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.inodes[inode] != nil && t.inodes[inode].handleCount > 0
}

func (t *openTable) addHandle(inode uint64) *openInode {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	open := t.inodes[inode]
	if open == nil {
		open = &openInode{inode: inode, stream: t.newStream(inode), callTimeout: t.callTimeout, semaphore: clock.NewCallMutex(), merges: mergeQueue{commitSlot: make(chan struct{}, 1)}}
		open.batches.commitSlots = make(chan struct{}, batchSlotCount)
		t.inodes[inode] = open
	}
	if open.handleCount == 0 {
		open.generation = t.generation
	}
	open.handleCount++
	return open
}

func (t *openTable) isOpen(inode uint64) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	open := t.inodes[inode]
	return open != nil && open.handleCount > 0
}

func (t *openTable) removeHandle(open *openInode) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if open.handleCount--; open.handleCount == 0 {
		open.isLinkable, open.sharedMemory = false, sharedMemoryState{}
	}
	t.removeIfUnused(open)
}

func (t *openTable) removeIfUnused(open *openInode) {
	if open.handleCount == 0 && open.pinSessionID == 0 && t.inodes[open.inode] == open {
		delete(t.inodes, open.inode)
	}
}

func (t *openTable) setLinkable(inode uint64, isLinkable bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if open := t.inodes[inode]; open != nil {
		open.isLinkable = isLinkable
	}
}

func (t *openTable) isLinkable(inode uint64) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	open := t.inodes[inode]
	return open != nil && open.isLinkable
}

// listUnsettled returns the inodes on which a pin round of sessionID has to act,
// given that it covers the handles up to generation.
func (t *openTable) listUnsettled(sessionID, generation uint64) []*openInode {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var unsettled []*openInode
	for _, open := range t.inodes {
		if open.handleCount == 0 || open.needsPin(sessionID, generation) || len(open.scheduledReleases) > 0 {
			unsettled = append(unsettled, open)
		}
	}
	return unsettled
}

// listUnpinned returns the open inodes that keep sessionID from passing the epoch that ended generation.
func (t *openTable) listUnpinned(sessionID, generation uint64) (unpinned []schema.InodeInterval) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for inode, open := range t.inodes {
		if open.needsPin(sessionID, generation) {
			unpinned = append(unpinned, schema.InodeInterval{FirstInode: inode, LastInode: inode})
		}
	}
	return unpinned
}

// needsPin requires openTable.mutex.
func (o *openInode) needsPin(sessionID, generation uint64) bool {
	return o.handleCount > 0 && o.generation <= generation && (o.pinSessionID != sessionID || !o.isPinConfirmed)
}

// beginPin reports whether sessionID has yet to pin open, and records that it may have.
// The caller holds the inode's semaphore.
func (t *openTable) beginPin(open *openInode, sessionID uint64) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	// Without a handle, open may have left the table, and nothing would release the pin.
	if open.handleCount == 0 || open.pinSessionID == sessionID && open.isPinConfirmed {
		return false
	}
	open.pinSessionID, open.isPinConfirmed = sessionID, false
	return true
}

func (t *openTable) finishPin(open *openInode) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	open.isPinConfirmed = true
}

// beginUnpin reports whether open has no handle, and returns the session that
// may have pinned it. The caller holds the inode's semaphore.
func (t *openTable) beginUnpin(open *openInode) (sessionID uint64, isClosed bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if open.handleCount > 0 {
		return 0, false
	}
	open.isPinConfirmed = false
	return open.pinSessionID, true
}

func (t *openTable) finishUnpin(open *openInode) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	open.pinSessionID, open.scheduledReleases = 0, nil
	t.removeIfUnused(open)
}

// recordLock follows a request through file that took effect or, unless isConfirmed, may have.
// The caller holds the inode's semaphore.
func (t *openTable) recordLock(file *File, request locktable.Lock, isAttachment, isConfirmed bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	open := file.open
	if file.isClosed.Load() {
		open.scheduledReleases = append(open.scheduledReleases, lockRelease{owner: request.Owner, isClose: true})
	} else if !slices.ContainsFunc(open.holders, func(holder lockHolder) bool { return holder.file == file && holder.owner == request.Owner }) {
		open.holders = append(open.holders, lockHolder{file: file, owner: request.Owner})
	}
	for index := range open.holders {
		switch holder := &open.holders[index]; {
		case holder.owner != request.Owner:
		case holder.file == file && request.Type != locktable.Unlock:
			holder.locks = holder.locks.SetLock(request)
			holder.isAttached = holder.isAttached || isAttachment
		case isConfirmed:
			holder.locks = holder.locks.UnlockIntervals(request)
		}
	}
}

// scheduleUndo follows a request that may have given owner its first lock, although its caller is told that it has not.
func (t *openTable) scheduleUndo(open *openInode, owner locktable.Owner) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	open.scheduledReleases = append(open.scheduledReleases, lockRelease{owner: owner, isClose: true})
}

// listRetainedLocks returns the locks of its owner that release must keep.
func (t *openTable) listRetainedLocks(open *openInode, release lockRelease) (retained []locktable.Lock) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, holder := range open.holders {
		if release.isClose && holder.owner == release.owner {
			retained = append(retained, holder.locks...)
		}
	}
	return retained
}

func (t *openTable) hasOwner(open *openInode, owner locktable.Owner) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.ContainsFunc(open.holders, func(holder lockHolder) bool { return holder.owner == owner })
}

func (t *openTable) removeOwner(open *openInode, owner locktable.Owner) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	open.holders = slices.DeleteFunc(open.holders, func(holder lockHolder) bool { return holder.owner == owner })
}

// scheduleRelease schedules the release of the owners of the selected holders
// that belong to sessionID, and reports whether there is one.
func (t *openTable) scheduleRelease(open *openInode, sessionID uint64, isSelected func(lockHolder) bool) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var isScheduled bool
	for _, holder := range open.holders {
		if isSelected(holder) && holder.owner.SessionID == sessionID {
			release := lockRelease{owner: holder.owner, isClose: holder.file.isClosed.Load()}
			open.scheduledReleases, isScheduled = append(open.scheduledReleases, release), true
		}
	}
	open.holders = slices.DeleteFunc(open.holders, func(holder lockHolder) bool { return isSelected(holder) && holder.file.isClosed.Load() })
	return isScheduled
}

// listScheduledReleases returns the releases of the current session, and forgets the
// others. The caller holds the inode's semaphore.
func (t *openTable) listScheduledReleases(open *openInode, sessionID uint64) []lockRelease {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	open.scheduledReleases = slices.DeleteFunc(open.scheduledReleases, func(release lockRelease) bool { return release.owner.SessionID != sessionID })
	return slices.Clone(open.scheduledReleases)
}

// finishReleases takes a result of listScheduledReleases that has been applied.
// The caller holds the inode's semaphore.
func (t *openTable) finishReleases(open *openInode, released []lockRelease) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	open.scheduledReleases = open.scheduledReleases[len(released):]
	open.holders = slices.DeleteFunc(open.holders, func(holder lockHolder) bool { return slices.Contains(released, lockRelease{owner: holder.owner}) })
}
