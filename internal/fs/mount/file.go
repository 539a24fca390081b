package mount

import (
	"cmp"
	"context"
	"errors"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/mount/dentry"
	"github.com/nereidfs/nereid/internal/fs/mount/fusedev"
	"github.com/nereidfs/nereid/internal/fs/mount/mapping"
	"github.com/nereidfs/nereid/internal/fs/mount/pagereads"
)

func (s *server) Open(_ <-chan struct{}, input *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	if s.gate.IsOwnThread(input.Pid) {
		s.addGateFile(input.NodeId, out)
		return fuse.OK
	}
	if s.isOpenForIoctl(input) {
		out.Fh = gateHandleFlag
		return fuse.OK
	}
	return s.serveNode(&input.InHeader, func(ctx context.Context, target *node) error {
		if input.Flags&unix.O_ACCMODE != unix.O_RDONLY {
			if err := s.checkNotRunning(target.Inode); err != nil {
				return err
			}
		}
		// The kernel has checked O_NOATIME, which has no other effect.
		flags := int(input.Flags &^ (kernelExecuteFlag | unix.O_NOATIME))
		if input.Flags&kernelExecuteFlag != 0 {
			flags |= fs.OpenForExecution
		}
		file, attributes, err := s.fileSystem.OpenFile(ctx, getOpenCredentials(&input.InHeader, target), target.Inode, flags)
		if err != nil {
			return err
		}
		handle := &fileHandle{node: target, file: file, flags: input.Flags, isBuffered: s.needsBufferedReads(input.Pid, input.Flags)}
		version := attributes.GetContentVersion()
		return s.addFile(ctx, input.Pid, out, handle, version, func() error { return s.getCache(target).PrepareOpen(ctx, version) })
	})
}

// Create can find the name taken since the kernel's lookup. See openCreatedElsewhere.
func (s *server) Create(_ <-chan struct{}, input *fuse.CreateIn, name string, out *fuse.CreateOut) fuse.Status {
	return s.serveNode(&input.InHeader, func(ctx context.Context, parent *node) error {
		credentials, endChange := beginEntryChange(&input.InHeader, nil, parent)
		defer endChange()
		preparation := mapping.Preparation{Server: s.mappings, BaseName: name}
		defer preparation.Close()
		file, attributes, err := s.fileSystem.CreateOrOpen(ctx, credentials, parent.Inode, name, int(input.Flags), input.Mode, preparation.AddInode,
			func(inode uint64) (*fs.File, *fs.Attributes, error) {
				return s.openCreatedElsewhere(ctx, input, parent, inode)
			})
		if err == nil {
			parent.RecordChange()
			err = s.addCreatedFile(ctx, out, parent.getLocation(name), file, attributes, input)
		}
		return err
	})
}

func (s *server) Tmpfile(_ <-chan struct{}, input *fuse.CreateIn, out *fuse.CreateOut) fuse.Status {
	return s.serveNode(&input.InHeader, func(ctx context.Context, parent *node) error {
		file, attributes, err := s.fileSystem.CreateUnnamed(ctx, getChangeCredentials(&input.InHeader, []*node{parent}, nil), parent.Inode, int(input.Flags), input.Mode)
		if err == nil {
			err = s.addCreatedFile(ctx, out, dentry.Location{}, file, attributes, input)
			// The kernel decrements the link count of the reply.
			out.Nlink = 1
		}
		return err
	})
}

func (s *server) addCreatedFile(ctx context.Context, out *fuse.CreateOut, location dentry.Location, file *fs.File, attributes *fs.Attributes, input *fuse.CreateIn) error {
	created, version := getNode(s.nodes.CreateNode(location, attributes)), attributes.GetContentVersion()
	created.isUnchecked.Store(true)
	created.LastAttributes.Store(attributes)
	// The kernel has no inode to correct yet, so the reply has the confirmed size instead.
	var size int64
	if err := s.addFile(ctx, input.Pid, &out.OpenOut, &fileHandle{node: created, file: file, flags: input.Flags}, version, func() (err error) {
		size, err = s.getCache(created).InitializeSize(ctx, version)
		return err
	}); err != nil {
		s.nodes.Forget(created.ID, 1)
		return err
	}
	fillEntry(&out.EntryOut, created, replaceSize(attributes, size))
	return nil
}

// Flush is sent for every close, and is the only notice that the process has lost its POSIX locks.
func (s *server) Flush(_ <-chan struct{}, input *fuse.FlushIn) fuse.Status {
	if fusedev.IsDroppingFiles(input.Pid) {
		return fuse.OK
	}
	return s.serveFile(&input.InHeader, input.Fh, func(ctx context.Context, handle *fileHandle) error {
		s.getCache(handle.node).RecordRequest(input.Pid)
		handle.transfers.RecordClose()
		defer s.announceClose(ctx, input.Pid, handle)
		storeError := handle.mapping.SyncStores(ctx, mapping.AtClose)
		return errors.Join(handle.file.Flush(ctx), storeError, handle.file.ReleaseLocks(ctx, input.LockOwner))
	})
}

// Fsync commits the stores to mappings. Every other change is durable when it returns.
func (s *server) Fsync(_ <-chan struct{}, input *fuse.FsyncIn) fuse.Status {
	return s.serveFile(&input.InHeader, input.Fh, func(ctx context.Context, handle *fileHandle) error {
		s.getCache(handle.node).RecordExclusiveRequest()
		defer handle.node.lockedRequests.beginRequest().endRequest()
		return errors.Join(handle.file.Sync(ctx), handle.mapping.SyncStores(ctx, mapping.AtSync))
	})
}

func (s *server) Fallocate(_ <-chan struct{}, input *fuse.FallocateIn) fuse.Status {
	return s.serveFile(&input.InHeader, input.Fh, func(ctx context.Context, handle *fileHandle) error {
		target, cache := handle.node, s.getCache(handle.node)
		defer target.lockedRequests.beginRequest().endRequest()
		defer cache.BeginResize()()
		if err := s.mappings.FlushStores(ctx, target.Inode); err != nil {
			return err
		}
		if err := allocateSpace(ctx, input, handle); err != nil {
			return err
		}
		changed, endOffset := pagereads.Interval{Offset: int64(input.Offset), EndOffset: int64(input.Offset + input.Length)}, int64(0)
		if input.Mode&unix.FALLOC_FL_KEEP_SIZE == 0 {
			endOffset = changed.EndOffset
		}
		if err := s.completeChange(&input.InHeader, target, changed, endOffset); err != nil {
			return err
		}
		if target.sizes.RecordGrowth(endOffset); input.Mode&^unix.FALLOC_FL_KEEP_SIZE != 0 {
			cache.RecordHole(input.Pid)
		}
		return nil
	})
}

// Lseek serves SEEK_DATA and SEEK_HOLE.
func (s *server) Lseek(_ <-chan struct{}, input *fuse.LseekIn, out *fuse.LseekOut) fuse.Status {
	if int64(input.Offset) < 0 {
		return fuse.Status(syscall.ENXIO)
	}
	return s.serveFile(&input.InHeader, input.Fh, func(ctx context.Context, handle *fileHandle) error {
		if err := s.mappings.FlushStores(ctx, handle.node.Inode); err != nil {
			return err
		}
		offset, err := handle.file.Seek(ctx, int64(input.Offset), int(input.Whence))
		// ENXIO also reveals a change.
		if err == nil || errors.Is(err, syscall.ENXIO) {
			err = cmp.Or(s.mappings.ShowChanges(ctx, handle.node.Inode), err)
		}
		if err != nil {
			return err
		}
		out.Offset = uint64(offset)
		return s.mappings.ShowSize(ctx, handle.node.Inode, offset)
	})
}
