package snapshotdir

import (
	"context"
	"math"
	"slices"
	"sync"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// directoryHandle holds one page of a listing.
type directoryHandle struct {
	node *node
	// mutex guards the other fields. It is never contended, because the kernel serializes the READDIR requests of a handle.
	mutex sync.Mutex
	// page is empty until the first request. It begins at pageOffset.
	page       []fuse.DirEntry
	pageOffset uint64
	hasMore    bool
}

func (s *Server) OpenDir(cancel <-chan struct{}, input *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	if s.isLive(input.NodeId) {
		return s.live.OpenDir(cancel, input, out)
	}
	return s.serveNode(&input.InHeader, func(_ context.Context, target *node) error {
		out.Fh = s.addHandle(&directoryHandle{node: target})
		return nil
	})
}

func (s *Server) ReleaseDir(input *fuse.ReleaseIn) {
	if s.isLive(input.NodeId) {
		s.live.ReleaseDir(input)
	} else {
		s.handles.Delete(input.Fh)
	}
}

func (s *Server) ReadDir(cancel <-chan struct{}, input *fuse.ReadIn, out *fuse.DirEntryList) fuse.Status {
	if s.isLive(input.NodeId) {
		return s.live.ReadDir(cancel, input, out)
	}
	return serveHandle(s, &input.InHeader, input.Fh, func(ctx context.Context, handle *directoryHandle) error {
		handle.mutex.Lock()
		defer handle.mutex.Unlock()
		if err := s.seekPage(ctx, handle, input.Offset); err != nil {
			return err
		}
		for _, entry := range handle.page[min(input.Offset-handle.pageOffset, uint64(len(handle.page))):] {
			if !out.AddDirEntry(entry) {
				break
			}
		}
		return nil
	})
}

// seekPage reads the page that contains offset, or the last one.
func (s *Server) seekPage(ctx context.Context, handle *directoryHandle, offset uint64) error {
	target := handle.node
	if offset == 0 || offset < handle.pageOffset || len(handle.page) == 0 {
		page, err := s.readFirstPage(ctx, target)
		if err != nil {
			return err
		}
		handle.page, handle.pageOffset, handle.hasMore = page, 0, !target.isIndex()
	}
	for handle.hasMore && offset >= handle.pageOffset+uint64(len(handle.page)) {
		previousName := ""
		if handle.pageOffset > 0 {
			previousName = handle.page[len(handle.page)-1].Name
		}
		entries, hasMore, err := target.snapshot.ReadEntries(ctx, target.attributes.Inode, previousName)
		if err != nil {
			return err
		}
		handle.page, handle.pageOffset, handle.hasMore = nil, handle.pageOffset+uint64(len(handle.page)), hasMore
		for _, entry := range entries {
			handle.page = append(handle.page, fuse.DirEntry{Name: entry.Name, Mode: entry.Type, Ino: s.getInodeNumber(target.getTimestamp(), entry.Inode)})
		}
	}
	return nil
}

// readFirstPage returns "." and "..", and in an index also the versions.
func (s *Server) readFirstPage(ctx context.Context, directory *node) ([]fuse.DirEntry, error) {
	inodeNumber := s.getInodeNumber(directory.getTimestamp(), directory.attributes.Inode)
	parentNumber := directory.attributes.Inode // The parent of an index is live, and the root is its own parent.
	if parent := s.nodes.findNode(directory.name.parentID); parent != nil {
		parentNumber = s.getInodeNumber(parent.getTimestamp(), parent.attributes.Inode)
	}
	page := []fuse.DirEntry{{Name: ".", Mode: syscall.S_IFDIR, Ino: inodeNumber}, {Name: "..", Mode: syscall.S_IFDIR, Ino: parentNumber}}
	if !directory.isIndex() {
		return page, directory.checkSnapshot(ctx)
	}
	versions, err := s.listVersions(ctx, directory.attributes.Inode, math.MaxInt)
	for _, version := range slices.Backward(versions) {
		page = append(page, fuse.DirEntry{Name: version.Name, Mode: syscall.S_IFDIR, Ino: s.getInodeNumber(version.Timestamp, directory.attributes.Inode)})
	}
	return page, err
}
