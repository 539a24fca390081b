package fs

// The kernel reports the last close of an open file description only after that call has returned. It reports every close
// of a descriptor before, but not whether that is the last. So each such close marks the locks of its description in
// the lock table, and a request that conflicts only with marked locks waits for their release or for the end of the marks.
// See journal/bugs/u50-closed-file-stays-locked.md.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/nereidfs/nereid/internal/fs/locktable"
	"github.com/nereidfs/nereid/internal/fs/schema"
)

// CloseMarkTimeout bounds the commit of a mark, and the wait for the marks of a client that may have died.
// After it, a request can be refused for a lock whose file has been closed.
const CloseMarkTimeout = 5 * time.Second

// lockConflictError is EAGAIN.
type lockConflictError struct {
	inode uint64
	// decidingMarks is the result of locktable.Table.ListDecidingMarks.
	decidingMarks []locktable.Lock
}

func (e *lockConflictError) Error() string {
	return fmt.Sprintf("another owner has a lock on inode %#x: %v", e.inode, syscall.EAGAIN)
}

func (e *lockConflictError) Unwrap() error { return syscall.EAGAIN }

// getDecidingMarks returns nil unless err is a conflict that an announced close may end.
func getDecidingMarks(err error) []locktable.Lock {
	if conflict, isConflict := errors.AsType[*lockConflictError](err); isConflict {
		return conflict.decidingMarks
	}
	return nil
}

// AnnounceClose precedes the return of a call after which Close may follow. Until Close or endClose,
// requests that do not wait are not refused for the locks of the file. endClose is nil if it has none.
func (file *File) AnnounceClose(ctx context.Context) (endClose func()) {
	f := file.fileSystem
	// An outage refuses those requests itself, and must not delay each close.
	if f.HasBlockedCall() {
		return nil
	}
	closeNumber, hasLock := f.openTable.addCloseNumber(file, f.session.id.Load())
	if !hasLock {
		return nil
	}
	file.commitCloseMarks(ctx)
	return func() {
		if f.openTable.removeCloseNumber(file, closeNumber) {
			file.commitCloseMarks(context.Background())
		}
	}
}

// commitCloseMarks ignores a failure, because the next pin round repeats the commit.
func (file *File) commitCloseMarks(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, CloseMarkTimeout)
	defer cancel()
	_ = file.open.runExclusively(ctx, func(ctx context.Context) error { return file.fileSystem.releaseScheduledLocks(ctx, file.open) })
}

// waitForCloses returns once the conflicts of lock do not depend on any of marks, which the table of tableTimestamp has.
func (file *File) waitForCloses(ctx context.Context, lock Lock, marks []locktable.Lock, tableTimestamp int64) {
	ctx, cancel := context.WithTimeout(ctx, CloseMarkTimeout)
	defer cancel()
	for len(marks) > 0 && file.fileSystem.kv.Watch(ctx, file.GetInode(), schema.LockTableKey(), tableTimestamp) == nil {
		table, timestamp, err := file.readLockTable(ctx)
		if err != nil {
			return
		}
		// A later close overlaps the request.
		marks = slices.DeleteFunc(table.ListDecidingMarks(lock.makeRequest(file.fileSystem.session.id.Load())), func(mark locktable.Lock) bool {
			return !slices.Contains(marks, mark)
		})
		tableTimestamp = timestamp
	}
}

// addCloseNumber records a close in the holders of file that belong to sessionID, and reports whether there is one.
func (t *openTable) addCloseNumber(file *File, sessionID uint64) (closeNumber uint32, hasLock bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.lastCloseNumber++
	for index := range file.open.holders {
		if holder := &file.open.holders[index]; holder.file == file && holder.owner.SessionID == sessionID && len(holder.locks) > 0 {
			holder.closeNumbers, hasLock = append(holder.closeNumbers, t.lastCloseNumber), true
			file.open.scheduleMarkUpdate(holder.owner)
		}
	}
	return t.lastCloseNumber, hasLock
}

// removeCloseNumber reports whether the lock table must change. The marks of a closed file end with its locks.
func (t *openTable) removeCloseNumber(file *File, closeNumber uint32) (hasChanged bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for index := range file.open.holders {
		holder := &file.open.holders[index]
		if numberIndex := slices.Index(holder.closeNumbers, closeNumber); numberIndex >= 0 && !file.isClosed.Load() {
			holder.closeNumbers, hasChanged = slices.Delete(holder.closeNumbers, numberIndex, numberIndex+1), true
			file.open.scheduleMarkUpdate(holder.owner)
		}
	}
	return hasChanged
}

// scheduleMarkUpdate schedules a release that keeps every lock of an open file, because each
// change of the lock table also updates the marks. It requires openTable.mutex.
func (o *openInode) scheduleMarkUpdate(owner locktable.Owner) {
	o.scheduledReleases = append(o.scheduledReleases, lockRelease{owner: owner, isClose: true})
}

// listCloseMarks returns the marks that sessionID must have in the lock table of open.
func (t *openTable) listCloseMarks(open *openInode, sessionID uint64) (marks []locktable.Lock) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, holder := range open.holders {
		for _, closeNumber := range holder.closeNumbers {
			if holder.owner.SessionID == sessionID {
				marks = append(marks, locktable.MakeCloseMark(holder.owner, closeNumber))
			}
		}
	}
	return marks
}
