package mapping

import (
	"context"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/mount/pagereads"
)

// OpenRequest describes an open of the main inode.
type OpenRequest struct {
	File *fs.File
	// BaseName is not empty.
	BaseName        string
	ThreadID, Flags uint32
	// Version is the one that the open has read.
	Version fs.ContentVersion
	// OnClose is called once Handle.Release has been, and all mappings of the description have ended. It must close File.
	OnClose func(context.Context)
}

// Handle is an open file description of the main inode, with the backing file that the kernel opens for it.
// A mapping holds only the backing file, so either can be released first.
type Handle struct {
	file    *mappedFile
	request OpenRequest
	// mappedFile.mutex guards the other fields.
	isClaimed bool
	// userCount counts the description and, once isClaimed, its backing file.
	userCount int
	failure   lostStores
}

// backingFile is an open file description of a mapping inode.
type backingFile struct {
	file *mappedFile
	// handle is nil for the mount's own calls.
	handle *Handle
	// isInspection reports a descriptor of inspectPages.
	isInspection bool
}

// OpenHandle returns once the cached pages of the file are current. After an error, it has called request.OnClose.
func (s *Server) OpenHandle(ctx context.Context, request OpenRequest) (*Handle, error) {
	file, err := s.retainFile(request)
	if err != nil {
		request.OnClose(ctx)
		return nil, err
	}
	handle := &Handle{file: file, request: request, userCount: 1}
	needsRefresh := file.addHandle(handle)
	if handle.getAccessMode() == unix.O_RDWR {
		file.dropUncopiedPages()
	}
	if needsRefresh {
		err = file.Refresh(ctx, request.Version)
	}
	if err == nil {
		err = file.admitSmallFileOpen(ctx, request)
	}
	if err != nil {
		handle.Release(ctx)
		return nil, err
	}
	return handle, nil
}

// RetainBackingID returns the backing ID of inode for an open that maps nothing, or 0 if inode is not open.
// It does not wait. Unless it returns 0, release must follow the RELEASE of that open.
func (s *Server) RetainBackingID(inode uint64) (backingID int32, release func(context.Context)) {
	if file := s.findFile(inode); file != nil && file.retainIfOpen() {
		return file.backingID, file.release
	}
	return 0, nil
}

// GetBackingID returns the ID for the reply to the open.
func (h *Handle) GetBackingID() int32 { return h.file.backingID }

// IsSharedMemory reports whether the file has had a writable shared mapping since it was last closed. isMapped looks for one.
func (h *Handle) IsSharedMemory(isMapped func() bool) bool {
	f := h.file
	f.mutex.Lock()
	isKnown := f.isSharedMemory
	f.mutex.Unlock()
	if isKnown || !f.mayHaveStores.Load() || !isMapped() {
		return isKnown
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.isSharedMemory = true
	return true
}

func (h *Handle) getAccessMode() uint32 { return h.request.Flags & unix.O_ACCMODE }

func (h *Handle) isReadable() bool { return h.getAccessMode() != unix.O_WRONLY }

// Release follows the RELEASE of the main inode.
func (h *Handle) Release(ctx context.Context) {
	if h.file.removeUser(h) {
		h.request.OnClose(ctx)
		h.file.release(ctx)
	}
}

func (b backingFile) close(ctx context.Context) {
	if b.handle != nil {
		b.handle.Release(ctx)
	}
	b.file.release(ctx)
}

// addHandle reports whether handle can map pages for which some writer may not have waited.
func (f *mappedFile) addHandle(handle *Handle) (needsRefresh bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.handles = append(f.handles, handle)
	f.needsCopies = f.needsCopies || handle.getAccessMode() == unix.O_RDWR
	if !handle.isReadable() {
		return false
	}
	if f.set == nil {
		f.set = f.server.config.FileSystem.AddCache(f.inode, f)
		f.guardEntry.Subscribe(f.set)
	}
	return !f.refreshedPeriod.IsCurrent()
}

// removeUser reports whether handle has ended.
func (f *mappedFile) removeUser(handle *Handle) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if handle.userCount--; handle.userCount > 0 {
		return false
	}
	f.handles = slices.DeleteFunc(f.handles, func(other *Handle) bool { return other == handle })
	if f.set != nil && !slices.ContainsFunc(f.handles, (*Handle).isReadable) {
		f.guardEntry.Unsubscribe()
		f.set.RemoveCache(f)
		f.set, f.refreshedPeriod = nil, fs.CachePeriod{}
		f.expiryCount++
		// Only a page read tells the other clients and the guard about stores, and an O_WRONLY handle can keep the copies.
		f.hasUncopiedPages = f.hasPages
	}
	return true
}

// claimHandle returns the handle for which threadID opens a backing file with flags, or nil.
func (f *mappedFile) claimHandle(threadID, flags uint32) *Handle {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, handle := range f.handles {
		if !handle.isClaimed && handle.request.ThreadID == threadID && handle.getAccessMode() == flags&unix.O_ACCMODE {
			handle.isClaimed = true
			handle.userCount++
			return handle
		}
	}
	return nil
}

// dropUncopiedPages precedes the first possible store, because nothing would tell it from the other bytes of such a page.
func (f *mappedFile) dropUncopiedPages() {
	f.writableMutex.Lock()
	defer f.writableMutex.Unlock()
	f.mutex.Lock()
	hasUncopiedPages := f.hasUncopiedPages
	f.hasUncopiedPages = false
	f.mutex.Unlock()
	if hasUncopiedPages {
		f.dropPages(pagereads.NewSuffix(0))
	}
}
