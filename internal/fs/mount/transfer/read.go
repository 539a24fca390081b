package transfer

import (
	"context"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/mount/caller"
)

// maxSnapshotCount bounds the attempts of a read whose snapshot is freed, as after a pause of the mount.
const maxSnapshotCount = 3

// Read is a direct READ request.
type Read struct {
	service *Service
	file    *File
	request caller.Request
	call    caller.Call
	// split is nil unless the request continues that call.
	split *splitCall
}

// BeginRead finds the call of request. tableID identifies the descriptor table of its caller.
func (s *Service) BeginRead(file *File, request caller.Request, tableID uint64) (r Read, err error) {
	r = Read{service: s, file: file, request: request, call: caller.NewSingleCall(request), split: s.resumeSplitCall(file, request)}
	needsInspection := s.inspector.GetLimits().MayBeReached(request.Length) || !s.config.RingOffsets.isAdvanced(request)
	if r.split != nil || !needsInspection {
		return r, nil
	}
	if err := r.findCall(tableID); err != nil {
		return r, err
	}
	return r, s.checkRingOffset(file, request, &r.call)
}

// IsContinuation reports whether an earlier request has begun the call. Serve must then follow
// without a step that can fail, because the kernel would turn that failure into a short count.
func (r *Read) IsContinuation() bool { return r.split != nil }

// GetLength returns the most bytes that Serve reads from the file.
func (r *Read) GetLength() int64 { return r.call.Length }

// Serve fills destination, which has the length of the request, from the one snapshot of its call.
// It may leave parts of that to copies.
func (r *Read) Serve(ctx context.Context, destination []byte, copies *buffer.DeferredCopies) (length int, err error) {
	if r.split == nil && r.call.Length == int64(r.request.Length) {
		return r.serveAlone(ctx, destination, copies)
	}
	if r.split == nil {
		length, err = r.beginSplitCall(ctx, destination)
	} else if length, err = r.split.snapshot.readAt(ctx, destination, r.request.Offset); err != nil {
		r.split.close()
	}
	if err != nil {
		return 0, err
	}
	r.service.suspendSplitCall(r.split, r.request, length)
	return length, nil
}

func (r *Read) serveAlone(ctx context.Context, destination []byte, copies *buffer.DeferredCopies) (int, error) {
	length, err := r.readAlone(ctx, destination, copies)
	if err == nil {
		err = r.service.admitLoneRequest(r.request, r.call.Source, length)
	}
	if err != nil {
		length = 0
	}
	if length < len(destination) {
		if err := r.verifyCall(); err != nil {
			return 0, err
		}
	}
	if repetitionError := r.service.expectRepetition(r.file, r.request, &r.call, length); repetitionError != nil {
		return 0, repetitionError
	}
	return length, err
}

// beginSplitCall serves the first request of a longer call, and sets r.split if the request succeeds.
func (r *Read) beginSplitCall(ctx context.Context, destination []byte) (int, error) {
	for snapshotCount := 1; ; snapshotCount++ {
		split := &splitCall{call: r.call, file: r.file, offset: r.request.Offset}
		view, err := r.file.file.OpenView(ctx, split.offset, split.call.Length)
		var length int
		if err == nil {
			split.snapshot = &readSnapshot{view: view, call: &split.call, offset: split.offset}
			length, err = split.snapshot.fillBuffer(ctx, destination)
		}
		if err == nil {
			r.split = split
			return length, nil
		}
		if split.close(); !fs.IsSnapshotLost(err) || snapshotCount == maxSnapshotCount {
			return 0, err
		}
	}
}
