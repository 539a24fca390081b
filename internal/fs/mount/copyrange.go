package mount

import (
	"context"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/nereidfs/nereid/internal/fs/mount/caller"
	"github.com/nereidfs/nereid/internal/fs/mount/pagereads"
)

func (s *server) CopyFileRange(_ <-chan struct{}, input *fuse.CopyFileRangeIn) (uint32, fuse.Status) {
	if err := s.admitCaller(&input.InHeader); err != nil {
		return 0, s.getStatus(&input.InHeader, err)
	}
	source, destination := s.files.find(input.FhIn), s.files.find(input.FhOut)
	if source == nil || destination == nil {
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
	length, err := s.copyRange(ctx, input, source, destination, length)
	return uint32(length), s.getRequestStatus(ctx, err)
}

// copyRange copies at most length bytes for input.
func (s *server) copyRange(ctx context.Context, input *fuse.CopyFileRangeIn, source, destination *fileHandle, length int64) (int64, error) {
	target, offset := destination.node, int64(input.OffOut)
	defer target.lockedRequests.beginRequest().endRequest()
	defer s.getCache(target).BeginResize()()
	for _, inode := range []uint64{source.node.Inode, target.Inode} {
		if err := s.mappings.FlushStores(ctx, inode); err != nil {
			return 0, err
		}
	}
	length, err := destination.fenceByProcess(input.Pid).CopyRange(ctx, getCredentials(&input.InHeader), source.file, int64(input.OffIn), offset, length)
	if err != nil || length == 0 {
		return 0, err
	}
	if err := s.completeChange(&input.InHeader, target, pagereads.Interval{Offset: offset, EndOffset: offset + length}, offset+length); err != nil {
		return 0, err
	}
	target.sizes.RecordGrowth(offset + length)
	return length, nil
}
