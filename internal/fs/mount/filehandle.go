package mount

import (
	"cmp"
	"context"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/mount/caller"
	"github.com/nereidfs/nereid/internal/fs/mount/mapping"
	"github.com/nereidfs/nereid/internal/fs/mount/transfer"
)

const (
	// kernelExecuteFlag marks the open of a program (__FMODE_EXEC).
	kernelExecuteFlag = 0x20
	// gateHandleFlag separates the IDs of server.gateFiles from the IDs of server.files. By itself, it is the ID of a handle without any state.
	gateHandleFlag = 1 << 63
)

// fileHandle is one open file description.
type fileHandle struct {
	node *node
	file *fs.File
	// flags are the flags of the open.
	flags uint32
	// isBuffered reports that reads use the page cache. See sizecache/bufferedread.go.
	isBuffered bool
	transfers  *transfer.File
	// mapping is nil if the kernel lacks mapping inodes.
	mapping          *mapping.Handle
	attachment       attachmentState
	descriptionLocks descriptionLocks
}

// gateFile is an open file description that the kernel has made for an event of the read gate.
type gateFile struct{ releaseBackingID func(context.Context) }

// needsBufferedReads reports whether an open by threadID must do without direct I/O, with which a kernel without mapping
// inodes refuses shared mappings, and drops the pages at each execve. A caller that is not inspectable keeps direct I/O.
func (s *server) needsBufferedReads(threadID, flags uint32) bool {
	if s.mappings != nil || flags&(unix.O_ACCMODE|unix.O_DIRECT) != unix.O_RDONLY {
		return false
	}
	if flags&kernelExecuteFlag != 0 {
		return true
	}
	_, isOpening := s.inspector.GetOpenFlags(threadID)
	return isOpening
}

// addFile gives handle, which threadID has opened at version, to the kernel once prepareCache has succeeded. Otherwise it closes handle.
func (s *server) addFile(ctx context.Context, threadID uint32, out *fuse.OpenOut, handle *fileHandle, version fs.ContentVersion, prepareCache func() error) error {
	<-s.gateStarted // A file that is opened earlier never asks the gate.
	target, cache := handle.node, s.getCache(handle.node)
	handle.file.SetOpener(func() uint32 { return caller.FindProcessID(threadID) })
	handle.transfers = transfer.NewFile(handle.file, &target.sizes)
	if err := s.openMappingHandle(ctx, threadID, handle, version); err != nil {
		return err
	}
	cache.AddHandle(handle.flags)
	s.executions.countHandle(handle, 1)
	if handle.flags&unix.O_APPEND != 0 {
		s.nodes.AddAppender(target.Node)
		cache.WatchSizeLimit(threadID)
	}
	if threadID == 0 && handle.flags&unix.O_ACCMODE != unix.O_RDONLY {
		target.sizes.RecordUnknownWriter()
	}
	if err := prepareCache(); err != nil {
		s.releaseFile(ctx, handle)
		return err
	}
	out.Fh, out.OpenFlags = s.files.add(handle), fuse.FOPEN_DIRECT_IO|fuse.FOPEN_PARALLEL_DIRECT_WRITES
	switch {
	case handle.mapping != nil:
		// The kernel refuses FOPEN_KEEP_CACHE beside this flag, so each open drops the pages that splices have read.
		out.OpenFlags, out.BackingID = out.OpenFlags|fuse.FOPEN_PASSTHROUGH, handle.mapping.GetBackingID()
	case handle.isBuffered:
		out.OpenFlags = fuse.FOPEN_KEEP_CACHE
	default:
		out.OpenFlags |= fuse.FOPEN_KEEP_CACHE
	}
	return nil
}

// openMappingHandle sets handle.mapping. After an error, it has closed handle.file.
func (s *server) openMappingHandle(ctx context.Context, threadID uint32, handle *fileHandle, version fs.ContentVersion) (err error) {
	if s.mappings == nil {
		return nil
	}
	handle.mapping, err = s.mappings.OpenHandle(ctx, mapping.OpenRequest{
		File: handle.file, BaseName: cmp.Or(s.nodes.GetBaseName(handle.node.Node), "unnamed"), ThreadID: threadID, Flags: handle.flags, Version: version,
		OnClose: func(ctx context.Context) { s.closeFile(ctx, handle.file) },
	})
	return err
}

// addGateFile answers the OPEN of an event of the read gate. The kernel requires the backing file of the inode's other opens.
func (s *server) addGateFile(nodeID uint64, out *fuse.OpenOut) {
	out.Fh, out.OpenFlags = gateHandleFlag, fuse.FOPEN_DIRECT_IO|fuse.FOPEN_NOFLUSH
	if backingID, release := s.mappings.RetainBackingID(s.findNode(nodeID).Inode); backingID != 0 {
		out.Fh, out.OpenFlags, out.BackingID = out.Fh|s.gateFiles.add(&gateFile{release}), out.OpenFlags|fuse.FOPEN_PASSTHROUGH, backingID
	} else {
		out.OpenFlags |= fuse.FOPEN_KEEP_CACHE
	}
}

// Release is sent after the last close, and nobody waits for it.
func (s *server) Release(_ <-chan struct{}, input *fuse.ReleaseIn) {
	ctx := s.beginRequest(smallRequestLength)
	defer s.endRequest(ctx, &input.InHeader)
	if handle := s.files.remove(input.Fh); handle != nil {
		s.releaseFile(ctx, handle)
	} else if file := s.gateFiles.remove(input.Fh ^ gateHandleFlag); file != nil {
		file.releaseBackingID(ctx)
	}
}

// releaseFile undoes addFile. The mappings of handle keep its fs.File, and so its locks.
func (s *server) releaseFile(ctx context.Context, handle *fileHandle) {
	if handle.flags&unix.O_APPEND != 0 {
		handle.node.RemoveAppender()
	}
	s.executions.countHandle(handle, -1)
	s.getCache(handle.node).RemoveHandle(handle.flags)
	_ = handle.transfers.AbortTransaction() // It fails only without a transaction.
	if handle.mapping != nil {
		handle.mapping.Release(ctx)
	} else {
		s.closeFile(ctx, handle.file)
	}
}

func (s *server) closeFile(ctx context.Context, file *fs.File) {
	// The end of the session releases whatever remains after the end of the mount.
	if err := file.Close(ctx); err != nil && s.ctx.Err() == nil {
		s.logger.Warn("cannot release the locks of a closed file", "inode", file.GetInode(), "error", err)
	}
}
