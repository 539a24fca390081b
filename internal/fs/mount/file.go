package mount

import (
	"context"
	"errors"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/mount/transfer"
)

// kernelExecuteFlag marks the open of a program (__FMODE_EXEC).
const kernelExecuteFlag = 0x20

// fileHandle is one open file description.
type fileHandle struct {
	node *node
	file *fs.File
	// inode and transfers are set by addFile.
	inode *inodeState
	// flags are those of the open.
	flags uint32
	// openerID is the thread of the open.
	openerID uint32
	// isBuffered reports that reads use the page cache. See bufferedread.go.
	isBuffered bool
	transfers  *transfer.File
	attachment attachmentState
}

func (s *server) Open(_ <-chan struct{}, input *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	if s.isOwnThread(&input.InHeader) {
		out.OpenFlags = fuse.FOPEN_DIRECT_IO | fuse.FOPEN_KEEP_CACHE | fuse.FOPEN_NOFLUSH
		return fuse.OK
	}
	return s.serveNode(&input.InHeader, func(ctx context.Context, target *node) error {
		target.cache.hasUnmarkedOpen.CompareAndSwap(false, !s.hasSpliceBarriers.Load())
		// The kernel has checked O_NOATIME, which has no other effect.
		flags := int(input.Flags &^ (kernelExecuteFlag | unix.O_NOATIME))
		if input.Flags&kernelExecuteFlag != 0 {
			flags |= fs.OpenForExecution
		}
		file, attributes, err := s.fileSystem.OpenFile(ctx, getOpenCredentials(&input.InHeader, target), target.inode, flags)
		if err != nil {
			return err
		}
		handle := &fileHandle{node: target, file: file, flags: input.Flags, isBuffered: s.needsBufferedReads(input.Pid, input.Flags)}
		return s.addFile(ctx, input.Pid, out, handle, attributes, nodeCache.refreshCache)
	})
}

// Create can find the name taken since the kernel's lookup. See openCreatedElsewhere.
func (s *server) Create(_ <-chan struct{}, input *fuse.CreateIn, name string, out *fuse.CreateOut) fuse.Status {
	return s.serveNode(&input.InHeader, func(ctx context.Context, parent *node) error {
		credentials, endChange := beginEntryChange(&input.InHeader, nil, parent)
		defer endChange()
		file, attributes, err := s.fileSystem.CreateOrOpen(ctx, credentials, parent.inode, name, int(input.Flags), input.Mode,
			func(inode uint64) (*fs.File, *fs.Attributes, error) {
				return s.openCreatedElsewhere(ctx, input, parent, inode)
			})
		if err == nil {
			parent.recordChange()
			err = s.addCreatedFile(ctx, out, nodeName{parent.id, name}, file, attributes, input)
		}
		return err
	})
}

func (s *server) Tmpfile(_ <-chan struct{}, input *fuse.CreateIn, out *fuse.CreateOut) fuse.Status {
	return s.serveNode(&input.InHeader, func(ctx context.Context, parent *node) error {
		file, attributes, err := s.fileSystem.CreateUnnamed(ctx, getChangeCredentials(&input.InHeader, []*node{parent}, nil), parent.inode, int(input.Flags), input.Mode)
		if err == nil {
			err = s.addCreatedFile(ctx, out, nodeName{}, file, attributes, input)
			// The kernel decrements the link count of the reply.
			out.Nlink = 1
		}
		return err
	})
}

func (s *server) addCreatedFile(ctx context.Context, out *fuse.CreateOut, name nodeName, file *fs.File, attributes *fs.Attributes, input *fuse.CreateIn) error {
	created := s.nodes.create(name, attributes.Inode, true)
	created.cache.lastAttributes.Store(attributes)
	// The kernel has no inode to correct yet, so the reply has the confirmed size instead.
	if err := s.addFile(ctx, input.Pid, &out.OpenOut, &fileHandle{node: created, file: file, flags: input.Flags}, attributes, nodeCache.confirmVersion); err != nil {
		s.nodes.forget(created.id, 1)
		return err
	}
	fillEntry(&out.EntryOut, created, replaceSize(attributes, created.cache.recordInitialSize()))
	return nil
}

// addFile gives handle to the kernel once prepareCache has succeeded. Otherwise it closes handle.
func (s *server) addFile(
	ctx context.Context, threadID uint32, out *fuse.OpenOut, handle *fileHandle, attributes *fs.Attributes,
	prepareCache func(nodeCache, context.Context, fs.ContentVersion) error,
) error {
	if handle.flags&unix.O_APPEND != 0 {
		s.nodes.addAppender(handle.node)
	}
	cache := s.getCache(handle.node)
	handle.file.SetWritebackObserver(&handle.node.cache)
	handle.openerID, handle.transfers = threadID, transfer.NewFile(handle.file, &cache.sizes)
	s.inodes.addHandle(handle)
	cache.countHandle(handle.flags, 1)
	if handle.flags&unix.O_APPEND != 0 {
		cache.watchSizeLimit(threadID)
	}
	if threadID == 0 && handle.flags&unix.O_ACCMODE != unix.O_RDONLY {
		cache.sizes.RecordUnknownWriter()
	}
	cache.subscribe()
	if err := prepareCache(cache, ctx, attributes.GetContentVersion()); err != nil {
		return errors.Join(err, s.closeFile(ctx, handle))
	}
	out.Fh = s.files.add(handle)
	// With FOPEN_PARALLEL_DIRECT_WRITES, mmap would wait for the writes in progress while it holds the mmap_lock, which they need.
	out.OpenFlags = fuse.FOPEN_DIRECT_IO | fuse.FOPEN_KEEP_CACHE
	if handle.isBuffered || handle.flags&kernelExecuteFlag != 0 {
		// With direct I/O, each start of a program would drop the pages of its running instances.
		out.OpenFlags = fuse.FOPEN_KEEP_CACHE
	}
	return nil
}

// Flush is sent for every close, and is the only notice that the process has lost its POSIX locks.
func (s *server) Flush(_ <-chan struct{}, input *fuse.FlushIn) fuse.Status {
	return s.serveFile(&input.InHeader, input.Fh, func(ctx context.Context, handle *fileHandle) error {
		handle.node.cache.recordRequest(input.Pid)
		var storeError error
		if handle.flags&unix.O_ACCMODE == unix.O_RDWR || handle.file.HasLocks() {
			storeError = s.syncStores(handle, reportToClose)
		}
		return errors.Join(handle.file.Flush(ctx), storeError, handle.file.ReleaseLocks(ctx, input.LockOwner))
	})
}

// Release is sent after the last close, and nobody waits for it.
func (s *server) Release(_ <-chan struct{}, input *fuse.ReleaseIn) {
	s.serveFile(&input.InHeader, input.Fh, func(ctx context.Context, handle *fileHandle) error {
		s.files.remove(input.Fh)
		return s.closeFile(ctx, handle)
	})
}

func (s *server) closeFile(ctx context.Context, handle *fileHandle) error {
	if handle.flags&unix.O_APPEND != 0 {
		handle.node.appenderCount.Add(-1)
	}
	s.getCache(handle.node).countHandle(handle.flags, -1)
	s.getCache(handle.node).removeAlias()
	s.inodes.removeHandle(handle)
	_ = handle.transfers.AbortTransaction() // It fails only without a transaction.
	return handle.file.Close(ctx)
}

// Fsync has nothing to store, unless the mount defers durability.
func (s *server) Fsync(_ <-chan struct{}, input *fuse.FsyncIn) fuse.Status {
	if s.isOwnThread(&input.InHeader) {
		return fuse.OK
	}
	return s.serveFile(&input.InHeader, input.Fh, func(ctx context.Context, handle *fileHandle) error {
		handle.node.cache.recordLockedRequest(input.Pid)
		defer handle.node.cache.lockedRequests.beginRequest().endRequest()
		return errors.Join(handle.file.Sync(ctx), s.syncStores(handle, reportToSync))
	})
}

func (s *server) Fallocate(_ <-chan struct{}, input *fuse.FallocateIn) fuse.Status {
	return s.serveFile(&input.InHeader, input.Fh, func(ctx context.Context, handle *fileHandle) error {
		defer handle.node.cache.lockedRequests.beginRequest().endRequest()
		handle.node.cache.allocationCount.Add(1)
		defer handle.node.cache.allocationCount.Add(-1)
		s.flushOtherNodes(handle)
		if err := allocateSpace(ctx, input, handle); err != nil {
			return err
		}
		var endOffset int64
		if input.Mode&unix.FALLOC_FL_KEEP_SIZE == 0 {
			endOffset = int64(input.Offset + input.Length)
		}
		return s.getCache(handle.node).completeAllocation(ctx, handle, input.Pid, endOffset)
	})
}

// Lseek serves SEEK_DATA and SEEK_HOLE.
func (s *server) Lseek(_ <-chan struct{}, input *fuse.LseekIn, out *fuse.LseekOut) fuse.Status {
	call := s.findOwnCall(input.Pid)
	if call != nil && call.holdInodeLock != nil {
		call.holdInodeLock()
	}
	if call != nil || int64(input.Offset) < 0 {
		return fuse.Status(syscall.ENXIO)
	}
	return s.serveFile(&input.InHeader, input.Fh, func(ctx context.Context, handle *fileHandle) error {
		offset, err := s.seekWithStores(ctx, handle, int64(input.Offset), int(input.Whence))
		out.Offset = uint64(offset)
		return err
	})
}
