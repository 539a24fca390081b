package fs

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"syscall"

	"github.com/nereidfs/nereid/internal/fs/locktable"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// LockType is the mode of a Lock.
type LockType = locktable.Type

// The modes of a Lock.
const (
	LockUnlock = locktable.Unlock
	LockRead   = locktable.Read
	LockWrite  = locktable.Write
)

// Lock is an advisory lock that holds across all clients.
type Lock struct {
	Type LockType
	// IsFlock selects an flock(2) lock, which ignores the offsets. Otherwise the
	// lock is a POSIX or OFD record lock. The two classes never conflict.
	IsFlock bool
	// Owner identifies the process or the open file description within this client.
	// The ID of a description may be reused before its file is closed.
	Owner uint64
	// FirstOffset and LastOffset are inclusive. math.MaxInt64 is the end of any file.
	FirstOffset int64
	LastOffset  int64
	// ProcessID is reported to the callers of FindConflictingLock on this client.
	ProcessID uint32
	// MappingID, if not 0, identifies this client's copy of the file that the owner uses as shared memory.
	// A record lock then fails with ENOLCK while the users of another copy have any.
	MappingID uint64
	// IsMappingPending reports that the owner has no writable mapping yet, but can map the file unseen. It then
	// only cannot share a lock with the users of another copy, as programs do before they map their shared memory.
	IsMappingPending bool
	// IsAttachment reports that the owner may use that mapping without another lock call. See sharedmemory.go.
	IsAttachment bool
	// DetectsDeadlock reports a record lock whose owner is a process. A cycle of waits for such locks fails one with EDEADLK.
	DetectsDeadlock bool
}

// lockHolder records that owner has set a lock or written through file, and may still hold a lock.
type lockHolder struct {
	file  *File
	owner locktable.Owner
	// locks covers the bytes that owner may hold through file.
	locks locktable.Table
	// isReleased reports that owner has closed a file since its session ended. The holder then fences only file.
	isReleased bool
	// isAttached reports that one of its requests had Lock.IsAttachment.
	isAttached bool
	// closeNumbers has the closes of file that are announced. See lock_close.go.
	closeNumbers []uint32
}

// lockRelease removes the locks of an owner.
type lockRelease struct {
	owner locktable.Owner
	// isClose keeps the locks that were set through a file that is still open. The kernel
	// reports a close late, and can give its owner ID to another open file description before.
	isClose bool
}

func (l Lock) makeRequest(sessionID uint64) locktable.Lock {
	if l.IsFlock {
		l.FirstOffset, l.LastOffset = 0, math.MaxInt64
	}
	return locktable.Lock{
		Owner: locktable.Owner{SessionID: sessionID, ID: l.Owner, IsFlock: l.IsFlock},
		Type:  l.Type, FirstOffset: l.FirstOffset, LastOffset: l.LastOffset, ProcessID: l.ProcessID,
	}
}

func (file *File) validateLock(lock Lock) error {
	if lock.Type > LockWrite || !lock.IsFlock && (lock.FirstOffset < 0 || lock.LastOffset < lock.FirstOffset) {
		return fmt.Errorf("lock of type %d on [%d, %d] is not valid: %w", lock.Type, lock.FirstOffset, lock.LastOffset, syscall.EINVAL)
	}
	return file.checkOpen()
}

// FindConflictingLock returns a lock that would make SetLock wait, or nil.
func (file *File) FindConflictingLock(ctx context.Context, lock Lock) (*Lock, error) {
	if err := file.validateLock(lock); err != nil {
		return nil, err
	}
	sessionID := file.fileSystem.session.id.Load()
	table, tableTimestamp, err := file.readLockTable(ctx)
	if marks := table.ListDecidingMarks(lock.makeRequest(sessionID)); err == nil && marks != nil {
		file.waitForCloses(ctx, lock, marks, tableTimestamp)
		table, _, err = file.readLockTable(ctx)
	}
	if err != nil {
		return nil, err
	}
	held := table.FindConflict(lock.makeRequest(sessionID))
	if held == nil {
		return nil, nil
	}
	conflict := &Lock{Type: held.Type, IsFlock: held.Owner.IsFlock, FirstOffset: held.FirstOffset, LastOffset: held.LastOffset}
	if held.Owner.SessionID == sessionID {
		conflict.Owner, conflict.ProcessID = held.Owner.ID, held.ProcessID
	}
	return conflict, nil
}

func (file *File) readLockTable(ctx context.Context) (_ locktable.Table, timestamp int64, _ error) {
	value, err := file.fileSystem.kv.Get(ctx, file.GetInode(), schema.LockTableKey())
	if err != nil {
		return nil, 0, err
	}
	table, err := locktable.Decode(value.GetData())
	return table, value.GetTimestamp(), err
}

// SetLock acquires, converts or releases a lock. On a conflict it returns EAGAIN,
// or with waits, blocks until the lock is granted or ctx ends (EINTR). See also Lock.DetectsDeadlock.
//
// If the session expires while the file has a lock, every later write and lock
// call through the file fails with ErrSessionExpired, and so does every record lock call of its owner.
func (file *File) SetLock(ctx context.Context, lock Lock, waits bool) error {
	err := file.validateLock(lock)
	switch {
	case err != nil || lock.IsFlock:
	case lock.Type == LockRead:
		err = file.checkReadable()
	case lock.Type == LockWrite:
		err = file.checkWritable()
	}
	if err != nil {
		return err
	}
	if !lock.IsFlock {
		file.InheritFence(lock.Owner)
	}
	// A read lock can replace a write lock.
	if lock.Type != LockWrite {
		file.waitBeforeUnlock(func(holder lockHolder) bool {
			return holder.owner.ID == lock.Owner && holder.owner.IsFlock == lock.IsFlock
		})
	}
	var detection *deadlockDetection
	if waits && lock.DetectsDeadlock {
		detection = file.resumeDetection(lock)
		defer func() { detection.endCall(GetErrno(err) == syscall.EINTR) }()
	}
	tableTimestamp, err := file.attemptLock(ctx, lock, waits)
	if waits && GetErrno(err) == syscall.EAGAIN {
		err = file.waitForLock(ctx, lock, tableTimestamp, detection)
	} else if marks := getDecidingMarks(err); marks != nil {
		file.waitForCloses(ctx, lock, marks, tableTimestamp)
		_, err = file.attemptLock(ctx, lock, false)
	}
	return err
}

// trySetLock needs the inode's semaphore. With EAGAIN it returns the version of the table that had the conflict.
func (file *File) trySetLock(ctx context.Context, lock Lock) (int64, error) {
	f := file.fileSystem
	for restartCount := 0; ; restartCount++ {
		if err := file.checkOpen(); err != nil {
			return 0, err
		}
		sessionID := file.getLockSession()
		hadLock := sessionID != 0
		if !hadLock {
			sessionID = f.session.id.Load()
			if lock.Type == LockUnlock && !f.openTable.hasOwner(file.open, lock.makeRequest(sessionID).Owner) {
				return 0, nil
			}
			var err error
			if sessionID, err = f.pinInode(ctx, file.open); err != nil {
				return 0, err
			}
			if err = f.fenceEndedSessions(ctx, file.GetInode()); err != nil {
				return 0, err
			}
		}
		tableTimestamp, err := file.applyLockRequest(ctx, lock.makeRequest(sessionID), lock)
		// A file that has lost no lock can continue in a new session.
		if hadLock || !errors.Is(err, ErrSessionExpired) || restartCount == maxRestartCount {
			return tableTimestamp, err
		}
		if err := f.renewSession(ctx, sessionID); err != nil {
			return 0, err
		}
	}
}

func (file *File) applyLockRequest(ctx context.Context, request locktable.Lock, lock Lock) (int64, error) {
	f := file.fileSystem
	var hasConflict bool
	table, timestamp, err := f.updateOwnLocks(ctx, file.open, request.Owner.SessionID, func(a *attempt, table locktable.Table) (_ locktable.Table, err error) {
		if hasConflict = table.FindConflict(request) != nil; !hasConflict {
			if table, err = file.admitMappingUser(a, table, request, lock); err != nil {
				return nil, err
			}
			if table = table.SetLock(request); len(table) > MaxLockCount {
				return nil, fmt.Errorf("inode %#x has %d locks: %w", file.GetInode(), MaxLockCount, syscall.ENOLCK)
			}
		} else if request.Owner.IsFlock {
			// As on Linux, a conversion first drops the old lock, so two upgrades do not deadlock.
			table = table.RemoveOwners(func(owner locktable.Owner) bool { return owner == request.Owner })
		}
		return table, nil
	})
	switch {
	case err == nil && !table.HasOwner(request.Owner):
		f.openTable.removeOwner(file.open, request.Owner)
	case isUnavailable(err) && isLockInterrupted(ctx):
		f.openTable.scheduleUndo(file.open, request.Owner)
	case err == nil && !hasConflict, isUnavailable(err):
		f.openTable.recordLock(file, request, lock.IsAttachment, err == nil)
		file.recordSharedMemoryUser(request.Owner, lock)
	}
	if err == nil && hasConflict {
		err = &lockConflictError{file.GetInode(), table.ListDecidingMarks(request)}
	}
	return timestamp, err
}

// ReleaseLocks releases the record locks of owner on the file's inode, as
// close(2) does. It makes no request if there is none.
func (file *File) ReleaseLocks(ctx context.Context, owner uint64) error {
	defer file.forgetLostLocks(owner)
	return file.releaseHolders(ctx, func(holder lockHolder) bool { return holder.isOfRecordOwner(owner) })
}

// releaseHolders releases the locks of the selected holders. After
// a failure, the pin rounds repeat the release.
func (file *File) releaseHolders(ctx context.Context, isSelected func(lockHolder) bool) error {
	f := file.fileSystem
	file.waitBeforeUnlock(isSelected)
	if !f.openTable.scheduleRelease(file.open, f.session.id.Load(), isSelected) {
		return nil
	}
	return runDetached(ctx, func(ctx context.Context) error {
		return file.open.runExclusively(ctx, func(ctx context.Context) error { return f.releaseScheduledLocks(ctx, file.open) })
	})
}

// releaseScheduledLocks needs the inode's semaphore.
func (f *FileSystem) releaseScheduledLocks(ctx context.Context, open *openInode) error {
	keepTable := func(_ *attempt, table locktable.Table) (locktable.Table, error) { return table, nil }
	sessionID := f.session.id.Load()
	if len(f.openTable.listScheduledReleases(open, sessionID)) == 0 {
		return nil
	}
	if _, _, err := f.updateOwnLocks(ctx, open, sessionID, keepTable); !errors.Is(err, ErrSessionExpired) {
		return err
	}
	return nil
}

// updateOwnLocks applies the scheduled releases and then change, on condition that
// sessionID still has its pin. It returns the resulting table and its version,
// and needs the inode's semaphore.
func (f *FileSystem) updateOwnLocks(ctx context.Context, open *openInode, sessionID uint64, change func(*attempt, locktable.Table) (locktable.Table, error)) (locktable.Table, int64, error) {
	released := f.openTable.listScheduledReleases(open, f.session.id.Load())
	if err := f.waitForGuardedChanges(ctx, open); err != nil {
		return nil, 0, err
	}
	var table locktable.Table
	var timestamp int64
	outcome, err := f.runTransaction(ctx, open.inode, func(a *attempt) error {
		if err := a.loadValues(makeStoreKey(open.inode, schema.PinKey(sessionID)), makeStoreKey(open.inode, schema.LockTableKey())); err != nil {
			return err
		}
		err := a.checkPinned(open.inode, sessionID)
		if err != nil {
			return err
		}
		table, timestamp, err = a.updateLockTable(open.inode, func(table locktable.Table) (locktable.Table, error) {
			for _, release := range released {
				table = table.RetainIntervals(release.owner, f.openTable.listRetainedLocks(open, release))
			}
			table, err := change(a, table)
			return table.ReplaceCloseMarks(sessionID, f.openTable.listCloseMarks(open, sessionID)), err
		})
		return err
	})
	if err == nil {
		f.openTable.finishReleases(open, released)
	}
	if outcome != nil {
		timestamp = outcome.Timestamp
	}
	return table, timestamp, err
}

// updateLockTable stores the result of change if it differs, and returns it with the version that was read.
func (a *attempt) updateLockTable(inode uint64, change func(locktable.Table) (locktable.Table, error)) (locktable.Table, int64, error) {
	value, err := a.getValue(makeStoreKey(inode, schema.LockTableKey()))
	if err != nil {
		return nil, 0, err
	}
	oldTable, err := locktable.Decode(value.GetData())
	if err != nil {
		return nil, 0, err
	}
	table, err := change(oldTable)
	if table = table.RemoveUnusedClaims(); err == nil && !slices.Equal(table, oldTable) {
		a.addMutations(buildLockTableWrite(inode, table))
	}
	return table, value.GetTimestamp(), err
}

func buildLockTableWrite(inode uint64, table locktable.Table) *wire.Operation {
	if len(table) == 0 {
		return kvclient.Delete(inode, schema.LockTableKey())
	}
	return kvclient.Put(inode, schema.LockTableKey(), &wire.Value{Data: table.Encode()})
}

// checkPinned is the fence of a lock holder.
func (a *attempt) checkPinned(inode, sessionID uint64) error {
	pin, err := a.getValue(makeStoreKey(inode, schema.PinKey(sessionID)))
	if err == nil && pin == nil {
		return ErrSessionExpired
	}
	return err
}

// checkFence is the fence of a write that has nothing to commit.
func (file *File) checkFence(ctx context.Context) error {
	sessionID := file.getLockSession()
	if sessionID == 0 {
		return nil
	}
	pin, err := file.fileSystem.kv.Get(ctx, file.GetInode(), schema.PinKey(sessionID))
	if err == nil && pin == nil {
		return ErrSessionExpired
	}
	return err
}
