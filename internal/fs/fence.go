package fs

// A change that is made under a lock commits only while the session of that lock
// has its pin. This file decides which locks a change is made under.

import (
	"context"
	"slices"
	"syscall"

	"github.com/nereidfs/nereid/internal/fs/locktable"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// findFenceSession returns the session of the selected holders, or 0. An ended session takes precedence.
func (file *File) findFenceSession(isSelected func(lockHolder) bool) (sessionID uint64) {
	t, currentID := file.fileSystem.openTable, file.fileSystem.session.id.Load()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, holder := range file.open.holders {
		if isSelected(holder) && (sessionID == 0 || sessionID == currentID) {
			sessionID = holder.owner.SessionID
		}
	}
	return sessionID
}

// getLockSession returns the session in which the file set a lock that it has not released, or 0.
func (file *File) getLockSession() uint64 {
	if file.fenceSessionID != nil {
		return *file.fenceSessionID
	}
	return file.findFenceSession(func(holder lockHolder) bool { return holder.file == file })
}

// fenceByHolders returns a File for one change through file, under the locks of the selected holders. It must not be closed.
func (file *File) fenceByHolders(isSelected func(lockHolder) bool) *File {
	return file.fenceBySession(file.findFenceSession(isSelected))
}

// fenceBySession returns a File whose changes require the pin of sessionID, unless sessionID is 0. It must not be closed.
func (file *File) fenceBySession(sessionID uint64) *File {
	fenced := &File{
		fileSystem: file.fileSystem, open: file.open, flags: file.flags, isDirectory: file.isDirectory, reader: file.reader, writer: file.writer,
		opener: file.opener, fenceSessionID: &sessionID,
	}
	fenced.isClosed.Store(file.isClosed.Load())
	return fenced
}

// HasLocks reports whether this client may hold a lock on the file's inode, through any file.
func (file *File) HasLocks() bool {
	return file.findFenceSession(func(holder lockHolder) bool { return !holder.isReleased }) != 0
}

// FenceByProcess returns a File for one change through file, which also fails if a process has lost the record locks
// that it has set through another file. getProcessID returns its Lock.ProcessID, or 0 for any process. The result must not be closed.
func (file *File) FenceByProcess(getProcessID func() uint32) *File {
	if !file.HasLocks() {
		return file
	}
	return file.fenceByProcessIDs([]uint32{getProcessID()})
}

func (file *File) fenceByProcessIDs(processIDs []uint32) *File {
	return file.fenceByHolders(func(holder lockHolder) bool {
		return holder.file == file || !holder.isReleased && !holder.owner.IsFlock && slices.ContainsFunc(holder.locks, func(lock locktable.Lock) bool {
			return slices.Contains(processIDs, 0) || slices.Contains(processIDs, lock.ProcessID)
		})
	})
}

// runFencedTransaction is runTransaction for a change of inode through no File, under the locks of the process of credentials.
func (f *FileSystem) runFencedTransaction(ctx context.Context, credentials Credentials, inode uint64, plan func(*attempt) error) (*wire.Outcome, error) {
	if credentials.GetProcessID == nil || !f.openTable.isOpen(inode) {
		return f.runTransaction(ctx, inode, plan)
	}
	// Its handle keeps the pin if the holder closes the inode meanwhile.
	file := f.newFile(inode, syscall.O_WRONLY)
	defer f.openTable.removeHandle(file.open)
	file.SetOpener(credentials.GetProcessID)
	fenced, err := file.FenceByProcess(credentials.GetProcessID).fenceByOpener(ctx)
	if err != nil {
		return nil, err
	}
	sessionID := fenced.getLockSession()
	return f.runTransaction(ctx, inode, func(a *attempt) error {
		if err := plan(a); err != nil || sessionID == 0 {
			return err
		}
		return a.checkPinned(inode, sessionID)
	})
}

// InheritFence fences the file's later changes and lock calls if ownerID loses the record locks that it has
// set through another file. A POSIX lock belongs to a process, and covers all its descriptors.
func (file *File) InheritFence(ownerID uint64) {
	t := file.fileSystem.openTable
	t.mutex.Lock()
	defer t.mutex.Unlock()
	holders := file.open.holders
	index := slices.IndexFunc(holders, func(holder lockHolder) bool { return holder.isOfRecordOwner(ownerID) && !holder.isReleased })
	if index >= 0 && !slices.ContainsFunc(holders, func(holder lockHolder) bool { return holder.file == file && holder.owner == holders[index].owner }) {
		file.open.holders = append(file.open.holders, lockHolder{file: file, owner: holders[index].owner})
	}
}

func (h lockHolder) isOfRecordOwner(ownerID uint64) bool {
	return h.owner.ID == ownerID && !h.owner.IsFlock
}

// forgetLostLocks follows a close by ownerID, which then expects no record lock. Its files stay fenced.
// A release that is still scheduled has failed, perhaps because of an expiry that the client has not noticed yet.
func (file *File) forgetLostLocks(ownerID uint64) {
	t := file.fileSystem.openTable
	t.mutex.Lock()
	defer t.mutex.Unlock()
	currentID := file.fileSystem.session.id.Load()
	for index, holder := range file.open.holders {
		if holder.isOfRecordOwner(ownerID) && (holder.owner.SessionID != currentID || slices.Contains(file.open.scheduledReleases, lockRelease{owner: holder.owner})) {
			file.open.holders[index].isReleased = true
		}
	}
}

// mayGuardStores reports whether the holder fences a descriptor that can have a writable mapping. It requires openTable.mutex.
func (h lockHolder) mayGuardStores() bool {
	return !h.isReleased && (h.file.flags&syscall.O_ACCMODE == syscall.O_RDWR ||
		!h.owner.IsFlock && slices.ContainsFunc(h.locks, func(lock locktable.Lock) bool {
			isOfProcess := func(process *opener) bool { return process.processID == lock.ProcessID }
			return lock.Type == locktable.Write || slices.ContainsFunc(h.file.open.sharedMemory.readWriteOpeners, isOfProcess)
		}))
}
