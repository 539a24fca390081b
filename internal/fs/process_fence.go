package fs

// LMDB and SQLite's WAL mode lock a file that they use as shared memory, and commit to other files. Nothing names those files.
// So such a lock fences every inode that its process has open with O_RDWR.
//
// A change of such an inode commits on condition of that inode's own pin, like one under its own lock, and so keeps its write
// delegation. The pin is first marked as dependent, and the removal of a session deletes those pins before it releases a claim.
// A condition on the pin of the locked inode would need no such order, but would make each write a transaction on two groups.

import (
	"context"
	"slices"
	"syscall"

	"github.com/nereidfs/nereid/internal/fs/locktable"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// sharedMemoryUser is a process that has set a record lock on its shared memory through file.
type sharedMemoryUser struct {
	file      *File
	owner     locktable.Owner
	processID uint32
}

// opener is the process that has opened a File. It is immutable.
type opener struct {
	processID uint32
	// endedSessionIDs holds the sessions of the locks that the process had lost before the open. These sessions do not fence the file.
	endedSessionIDs []uint64
}

// expectsLock reports whether the process has neither unlocked nor closed its shared memory. It requires openTable.mutex.
func (u sharedMemoryUser) expectsLock() bool {
	return slices.ContainsFunc(u.file.open.holders, func(holder lockHolder) bool {
		return holder.file == u.file && holder.owner == u.owner && !holder.isReleased
	})
}

// recordSharedMemoryUser follows recordLock for a request of lock by owner.
func (file *File) recordSharedMemoryUser(owner locktable.Owner, lock Lock) {
	if lock.MappingID == 0 || lock.IsFlock || lock.Type == LockUnlock || lock.IsMappingPending && !lock.IsAttachment {
		return
	}
	f, user := file.fileSystem, sharedMemoryUser{file, owner, lock.ProcessID}
	f.openTable.mutex.Lock()
	defer f.openTable.mutex.Unlock()
	if !slices.Contains(f.openTable.sharedMemoryUsers, user) {
		f.openTable.sharedMemoryUsers = append(slices.DeleteFunc(f.openTable.sharedMemoryUsers, func(other sharedMemoryUser) bool { return !other.expectsLock() }), user)
	}
}

// SetOpener names the process that has opened file, and must precede every other call. getProcessID returns its Lock.ProcessID.
// While that process has the inode open with O_RDWR, its changes and all writebacks fail once it has lost a lock on its shared memory.
func (file *File) SetOpener(getProcessID func() uint32) {
	f, state, accessMode := file.fileSystem, &file.open.sharedMemory, file.flags&syscall.O_ACCMODE
	if accessMode == syscall.O_RDONLY || accessMode == syscall.O_WRONLY && !file.hasReadWriteOpener() {
		return
	}
	process := &opener{processID: getProcessID()}
	f.openTable.mutex.Lock()
	defer f.openTable.mutex.Unlock()
	for _, user := range f.openTable.sharedMemoryUsers {
		if user.processID == process.processID && user.owner.SessionID != f.session.id.Load() {
			process.endedSessionIDs = append(process.endedSessionIDs, user.owner.SessionID)
		}
	}
	if file.opener = process; accessMode == syscall.O_RDWR {
		state.readWriteOpeners = append(state.readWriteOpeners, process)
	}
}

func (file *File) hasReadWriteOpener() bool {
	file.fileSystem.openTable.mutex.Lock()
	defer file.fileSystem.openTable.mutex.Unlock()
	return len(file.open.sharedMemory.readWriteOpeners) > 0
}

// removeOpener undoes SetOpener.
func (file *File) removeOpener() {
	if file.opener == nil {
		return
	}
	state := &file.open.sharedMemory
	file.fileSystem.openTable.mutex.Lock()
	defer file.fileSystem.openTable.mutex.Unlock()
	state.readWriteOpeners = slices.DeleteFunc(state.readWriteOpeners, func(other *opener) bool { return other == file.opener })
}

// fenceByOpener returns a File for one change through file, under the locks that its opener has on its shared memory. It must not be closed.
func (file *File) fenceByOpener(ctx context.Context) (*File, error) {
	if file.opener == nil {
		return file, nil
	}
	return file.fenceByOpeners(ctx, func(process *opener) bool { return process.processID == file.opener.processID })
}

// fenceByOpeners is fenceByOpener for the selected processes among the processes that have the inode open with O_RDWR.
func (file *File) fenceByOpeners(ctx context.Context, isSelected func(*opener) bool) (*File, error) {
	sessionID := file.fileSystem.session.id.Load()
	hasLock, hasLostLock, isPinMarked := file.findSharedMemoryLocks(sessionID, isSelected)
	if !hasLock {
		return file, nil
	}
	if ownSessionID := file.getLockSession(); hasLostLock || ownSessionID != 0 && ownSessionID != sessionID {
		return nil, ErrSessionExpired
	}
	if !isPinMarked {
		if err := file.fileSystem.addDependentPin(ctx, file.open, sessionID); err != nil {
			return nil, err
		}
	}
	return file.fenceBySession(sessionID), nil
}

// findSharedMemoryLocks describes the locks that the selected openers have on the shared memory of other inodes. sessionID is the current session.
func (file *File) findSharedMemoryLocks(sessionID uint64, isSelected func(*opener) bool) (hasLock, hasLostLock, isPinMarked bool) {
	f, state := file.fileSystem, &file.open.sharedMemory
	f.openTable.mutex.Lock()
	defer f.openTable.mutex.Unlock()
	for _, user := range f.openTable.sharedMemoryUsers {
		isOpener := slices.ContainsFunc(state.readWriteOpeners, func(process *opener) bool {
			return process.processID == user.processID && isSelected(process) && !slices.Contains(process.endedSessionIDs, user.owner.SessionID)
		})
		if isOpener && user.file.open != file.open && user.expectsLock() {
			hasLock, hasLostLock = true, hasLostLock || user.owner.SessionID != sessionID
		}
	}
	return hasLock, hasLostLock, state.dependentSessionID == sessionID
}

// addDependentPin pins open, and sets schema.PinIndexFieldIsDependent. It returns ErrSessionExpired if sessionID has ended.
func (f *FileSystem) addDependentPin(ctx context.Context, open *openInode, sessionID uint64) error {
	return open.runExclusively(ctx, func(ctx context.Context) error {
		if _, err := f.pinInode(ctx, open); err != nil {
			return err
		}
		group := schema.GetSessionGroup(sessionID)
		if _, err := f.kv.Commit(ctx, &wire.Transaction{AnchorGroup: group, Operations: []*wire.Operation{
			kvclient.Check(group, schema.HeartbeatKey(sessionID), kvclient.Exists()),
			kvclient.Put(group, schema.PinIndexKey(sessionID, open.inode), &wire.Value{Fields: []int64{schema.PinIndexFieldIsDependent: 1}}),
		}}); err != nil {
			return convertFenceError(err, 0)
		}
		f.openTable.mutex.Lock()
		defer f.openTable.mutex.Unlock()
		open.sharedMemory.dependentSessionID = sessionID
		return nil
	})
}
