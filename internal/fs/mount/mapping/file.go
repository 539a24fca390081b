package mapping

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/base/concurrent"
	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/mount/fusedev"
	"github.com/nereidfs/nereid/internal/fs/mount/pageguard"
	"github.com/nereidfs/nereid/internal/fs/mount/pagereads"
)

// sweepInterval is how long a closed file without pages can keep its mapping inode.
const sweepInterval = time.Second

// mappedFile is one mapping inode. It implements fs.Cache.
type mappedFile struct {
	server        *Server
	inode, nodeID uint64
	path          string
	reads         pagereads.Table
	guardEntry    *pageguard.Entry
	// mayHaveStores is set before the first copy is made, and cleared at the last close.
	mayHaveStores atomic.Bool

	// lifetimeMutex is held while referenceCount leaves or reaches 0. It guards backingID and content, which are constant in between.
	lifetimeMutex sync.Mutex
	backingID     int32
	content       *fs.File
	// writableMutex is held while mayHaveStores becomes true, and while the pages without a copy are dropped.
	writableMutex sync.Mutex
	// updateSlot serializes the updates, and flushSlot the flushes.
	updateSlot, flushSlot *semaphore.Weighted
	// sizeMutex is held during a change of the kernel's size.
	sizeMutex sync.Mutex
	// commitLock is shared by the running commits. An update excludes them from its snapshot until it has compared the copies.
	commitLock sync.RWMutex
	// retrievalMutex orders the retrievals.
	retrievalMutex sync.Mutex
	// retentionMutex is held during each use of the pipes of retainedBlocks.
	retentionMutex sync.Mutex

	// mutex guards the other fields.
	mutex   sync.Mutex
	changed concurrent.Cond
	// referenceCount counts the handles, the backing files and the running updates.
	referenceCount int
	// isRemoved reports that the file has left the tables of the server.
	isRemoved bool
	handles   []*Handle
	// set is nil unless a handle is readable, as every mapping requires.
	set *fs.CacheSet
	// hasPages is set by the first page read. The kernel keeps the pages after the last close.
	hasPages bool
	// needsCopies reports that a handle has had O_RDWR since referenceCount was last 0.
	needsCopies bool
	// isSharedMemory reports that a writable shared mapping has been seen since then.
	isSharedMemory bool
	// hasUncopiedPages reports that the kernel may cache a page without a copy, or from an earlier subscription.
	hasUncopiedPages bool
	pages            pageTable
	sizeState
	updateState
	expiryState
	writebackState
	flushState
	publicationState
	retentionState
	// unseenFailure is nil, or a failure that no fsync or msync has reported. A sync through a later handle reports it too.
	unseenFailure error
}

// retainFile adds a reference to the mapping inode for request, which it creates if needed.
func (s *Server) retainFile(request OpenRequest) (*mappedFile, error) {
	for {
		file := s.findOrAddFile(request.File.GetInode(), request.BaseName, request.Version.Length)
		if isRetained, err := file.retain(request.File); isRetained || err != nil {
			return file, err
		}
	}
}

func (s *Server) findOrAddFile(inode uint64, baseName string, size int64) *mappedFile {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.filesByInode[inode] == nil {
		s.lastID++
		file := &mappedFile{
			server: s, inode: inode, nodeID: s.lastID, path: fmt.Sprintf("%d/%s", s.lastID, baseName),
			updateSlot: semaphore.NewWeighted(1), flushSlot: semaphore.NewWeighted(1),
		}
		file.kernelSize = pagereads.RoundUp(size)
		file.guardEntry = s.config.GuardedPages.NewEntry(pageguard.MappingInode, file.nodeID)
		s.filesByInode[inode], s.filesByNodeID[file.nodeID] = file, file
	}
	return s.filesByInode[inode]
}

// CountFiles returns the number of mapping inodes.
func (s *Server) CountFiles() int {
	if s == nil {
		return 0
	}
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return len(s.filesByInode)
}

// retain adds a reference for a user of source, unless the file has been removed.
func (f *mappedFile) retain(source *fs.File) (isRetained bool, err error) {
	f.lifetimeMutex.Lock()
	defer f.lifetimeMutex.Unlock()
	if f.isRemoved {
		return false, nil
	}
	if f.content == nil {
		if err := f.registerBackingFile(); err != nil {
			return false, describeKernelError("register the backing file", f.inode, err)
		}
		f.content = source.ReopenForPages()
	}
	f.server.mutex.Lock()
	defer f.server.mutex.Unlock()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	// The pages of an earlier open can be mapped without a request.
	if f.referenceCount++; f.hasPages {
		f.server.watchedFiles[f] = struct{}{}
	}
	return true, nil
}

// retainIfOpen adds a reference if there is one.
func (f *mappedFile) retainIfOpen() bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.referenceCount == 0 {
		return false
	}
	f.referenceCount++
	return true
}

func (f *mappedFile) release(ctx context.Context) {
	if content := f.removeReference(); content != nil {
		_ = content.Close(ctx) // It has no locks.
	}
}

// removeReference returns the file that the caller must close after the last reference, or nil.
func (f *mappedFile) removeReference() (content *fs.File) {
	s := f.server
	f.lifetimeMutex.Lock()
	defer f.lifetimeMutex.Unlock()
	f.mutex.Lock()
	f.referenceCount--
	isLast := f.referenceCount == 0
	if isLast {
		f.discardCopiesLocked(f.pages.sequence, selectEveryBlock)
		f.forgetRetainedPagesLocked(pagereads.NewSuffix(0))
		f.recentBlockOffsets = nil
		f.needsCopies, f.isSharedMemory, f.hasUncopiedPages = false, false, f.hasPages
		if f.mayHaveStores.Swap(false) {
			s.addWritableFileCount(-1)
		}
	}
	f.mutex.Unlock()
	if !isLast {
		return nil
	}
	content, f.content = f.content, nil
	f.unregisterBackingFile()
	return content
}

// registerBackingFile sets backingID if it is 0. It requires lifetimeMutex.
func (f *mappedFile) registerBackingFile() (err error) {
	if f.backingID == 0 {
		f.backingID, err = f.server.config.MainConnection.RegisterBackingFile(f.server.connection, f.path)
	}
	return err
}

// unregisterBackingFile leaves a file without references to sweepClosedFiles. It requires lifetimeMutex.
func (f *mappedFile) unregisterBackingFile() {
	s := f.server
	if f.backingID != 0 {
		_ = s.config.MainConnection.UnregisterBackingFile(f.backingID) // It fails only if that connection has ended.
		f.backingID = 0
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.watchedFiles, f)
	s.closedFiles[f] = struct{}{}
}

// removeIfClosed removes file from the tables, unless it is open or has a failure to report.
func (s *Server) removeIfClosed(file *mappedFile) bool {
	if !file.lifetimeMutex.TryLock() {
		return false // A FORGET must not wait for a LOOKUP.
	}
	defer file.lifetimeMutex.Unlock()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	file.mutex.Lock()
	defer file.mutex.Unlock()
	if file.isRemoved || file.referenceCount > 0 || file.unseenFailure != nil {
		return false
	}
	file.isRemoved = true
	delete(s.filesByInode, file.inode)
	delete(s.filesByNodeID, file.nodeID)
	return true
}

// sweepClosedFiles frees the mapping inodes that have no pages. The others stay until the kernel forgets them.
func (s *Server) sweepClosedFiles(ctx context.Context) {
	for clock.Sleep(ctx, sweepInterval) {
		s.mutex.Lock()
		files := slices.Collect(maps.Keys(s.closedFiles))
		clear(s.closedFiles)
		s.mutex.Unlock()
		for _, file := range files {
			file.mutex.Lock()
			hasPages := file.hasPages
			file.mutex.Unlock()
			// Pruning needs Linux 6.18. Unlike an invalidation, it waits for no lock, so it cannot keep a killed mount alive.
			if !hasPages && s.removeIfClosed(file) && !s.connection.PruneNodes([]uint64{file.nodeID, file.nodeID | directoryFlag}) {
				s.connection.InvalidateEntry(fuse.FUSE_ROOT_ID, fmt.Sprint(file.nodeID))
			}
		}
	}
}

// callKernel passes a new descriptor of the mapping inode to function, on an isolated thread. Each answered writeback has then arrived.
func (f *mappedFile) callKernel(flags int, function func(descriptor int) error) error {
	return f.runOnPooledThread(func() error { return f.useDescriptor(flags, function) })
}

func (f *mappedFile) runOnPooledThread(function func() error) error {
	defer f.server.connection.WaitForHandover()
	return fusedev.RunPooled(function)
}

func (f *mappedFile) useDescriptor(flags int, function func(descriptor int) error) error {
	descriptor, err := f.server.connection.OpenPath(f.path, flags)
	if err != nil {
		return err
	}
	defer unix.Close(descriptor)
	return function(descriptor)
}

// dropPages writes back and drops the pages of interval. It waits for no page read.
func (f *mappedFile) dropPages(interval pagereads.Interval) {
	s := f.server
	f.reads.DropPages(interval, pagereads.SkipAll, s.tasks, func(offset, length int64) {
		defer f.interruptUpdates(pagereads.Interval{Offset: offset, EndOffset: offset + length})()
		s.connection.InvalidatePages(f.nodeID, offset, length)
		s.connection.WaitForHandover()
	})
}
