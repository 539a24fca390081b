package mount

import (
	"context"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/mount/caller"
	"github.com/nereidfs/nereid/internal/fs/mount/pagereads"
)

func (s *server) CopyFileRange(_ <-chan struct{}, input *fuse.CopyFileRangeIn) (uint32, fuse.Status) {
	source := s.files.find(input.FhIn)
	if source == nil {
		return 0, fuse.EBADF
	}
	return s.serveCopy(input, func(ctx context.Context, destination *fs.File, maxLength int64) (int64, error) {
		if err := s.mappings.FlushStores(ctx, source.node.Inode); err != nil {
			return 0, err
		}
		length, err := destination.CopyRange(ctx, getCredentials(&input.InHeader), source.file, int64(input.OffIn), int64(input.OffOut), maxLength)
		if err != nil {
			return 0, err
		}
		return length, s.mappings.ShowChanges(ctx, source.node.Inode)
	})
}

// copyFunction commits at most maxLength bytes of a source to destination, and returns the count.
type copyFunction func(ctx context.Context, destination *fs.File, maxLength int64) (int64, error)

func (s *server) serveCopy(input *fuse.CopyFileRangeIn, copyBytes copyFunction) (uint32, fuse.Status) {
	if err := s.admitCaller(&input.InHeader); err != nil {
		return 0, s.getStatus(&input.InHeader, err)
	}
	destination := s.files.find(input.FhOut)
	if destination == nil {
		return 0, fuse.EBADF
	}
	if destination.transfers.HasTransaction() {
		// The kernel then copies with WRITE requests, which join the transaction.
		return 0, fuse.ENOTSUP
	}
	length := int64(min(input.Len, uint64(caller.MaxCallLength)))
	ctx := s.beginRequest(length)
	ctx.header = &input.InHeader
	defer s.endRequest(ctx, &input.InHeader)
	length, err := s.copyRange(ctx, input, copyBytes, destination, length)
	return uint32(length), s.getRequestStatus(ctx, err)
}

// copyRange copies at most length bytes for input.
func (s *server) copyRange(ctx context.Context, input *fuse.CopyFileRangeIn, copyBytes copyFunction, destination *fileHandle, length int64) (int64, error) {
	target, offset := destination.node, int64(input.OffOut)
	defer target.lockedRequests.beginRequest().endRequest()
	defer s.getCache(target).BeginResize()()
	if err := s.mappings.FlushStores(ctx, target.Inode); err != nil {
		return 0, err
	}
	length, err := copyBytes(ctx, destination.fenceByProcess(input.Pid), length)
	if err != nil || length == 0 {
		return 0, err
	}
	if err := s.completeChange(&input.InHeader, target, pagereads.Interval{Offset: offset, EndOffset: offset + length}, offset+length); err != nil {
		return 0, err
	}
	target.sizes.RecordGrowth(offset + length)
	return length, nil
}
