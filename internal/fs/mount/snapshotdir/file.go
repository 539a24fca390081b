package snapshotdir

import (
	"context"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/mount/caller"
)

type fileHandle struct {
	node   *node
	reader *fs.SnapshotReader
}

func (s *Server) Open(cancel <-chan struct{}, input *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	if s.isLive(input.NodeId) {
		return s.live.Open(cancel, input, out)
	}
	if input.Flags&unix.O_ACCMODE != unix.O_RDONLY {
		return fuse.EROFS
	}
	return s.serveConfirmedNode(&input.InHeader, func(target *node) {
		out.Fh = s.addHandle(&fileHandle{node: target, reader: target.snapshot.NewReader(target.attributes)})
		out.OpenFlags = fuse.FOPEN_KEEP_CACHE | fuse.FOPEN_NOFLUSH
	})
}

func (s *Server) Release(cancel <-chan struct{}, input *fuse.ReleaseIn) {
	if s.isLive(input.NodeId) {
		s.live.Release(cancel, input)
	} else {
		s.handles.Delete(input.Fh)
	}
}

func (s *Server) Read(cancel <-chan struct{}, input *fuse.ReadIn, destination []byte) (fuse.ReadResult, fuse.Status) {
	if s.isLive(input.NodeId) {
		return s.live.Read(cancel, input, destination)
	}
	caller.RecordPageRead()
	var length int
	if status := serveHandle(s, &input.InHeader, input.Fh, func(ctx context.Context, handle *fileHandle) (err error) {
		length, err = handle.reader.ReadAt(ctx, destination, int64(input.Offset))
		// Only a direct read names a lock owner.
		if err != nil || length == 0 || input.ReadFlags&fuse.READ_LOCKOWNER == 0 {
			return err
		}
		return s.live.DeliverRead(input, s.getInodeNumber(handle.node.getTimestamp(), handle.node.attributes.Inode), destination[:length])
	}); !status.Ok() {
		return nil, status
	}
	return fuse.ReadResultData(destination[:length]), fuse.OK
}

// Lseek serves SEEK_DATA and SEEK_HOLE.
func (s *Server) Lseek(cancel <-chan struct{}, input *fuse.LseekIn, out *fuse.LseekOut) fuse.Status {
	if s.isLive(input.NodeId) {
		return s.live.Lseek(cancel, input, out)
	}
	return serveHandle(s, &input.InHeader, input.Fh, func(ctx context.Context, handle *fileHandle) error {
		findOffset := handle.reader.SeekData
		if input.Whence == unix.SEEK_HOLE {
			findOffset = handle.reader.SeekHole
		}
		offset, err := findOffset(ctx, int64(input.Offset))
		out.Offset = uint64(offset)
		return err
	})
}

// CopyFileRange always has a live destination, because no other file is open for writing.
func (s *Server) CopyFileRange(cancel <-chan struct{}, input *fuse.CopyFileRangeIn) (uint32, fuse.Status) {
	if s.isLive(input.NodeId) {
		return s.live.CopyFileRange(cancel, input)
	}
	source := findHandle[fileHandle](s, input.FhIn)
	if source == nil {
		return 0, fuse.EBADF
	}
	remainingLength := max(source.node.attributes.Size-int64(input.OffIn), 0)
	return s.live.CopyFromSnapshot(input, source.reader, int64(min(input.Len, uint64(remainingLength))))
}

func (s *Server) Fsync(cancel <-chan struct{}, input *fuse.FsyncIn) fuse.Status {
	if s.isLive(input.NodeId) {
		return s.live.Fsync(cancel, input)
	}
	return fuse.OK
}

func (s *Server) Ioctl(cancel <-chan struct{}, input *fuse.IoctlIn, argument []byte, out *fuse.IoctlOut, result []byte) fuse.Status {
	if s.isLive(input.NodeId) {
		return s.live.Ioctl(cancel, input, argument, out, result)
	}
	return fuse.Status(syscall.ENOTTY)
}
