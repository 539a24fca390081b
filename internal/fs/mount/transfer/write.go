package transfer

import (
	"context"
	"errors"
	"fmt"
	"syscall"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/mount/caller"
)

const (
	// While the WRITE requests in progress hold maxHeldWriteBytes, a further one frees its
	// data and copies it again from its blocked caller once it is admitted. Making it wait in
	// the kernel instead would also delay every other request, without a timeout.
	maxHeldWriteBytes = 12 << 20
	minDroppedLength  = 16 << 10
	// For long requests, the limit rises to heldWriteCount of them, up to maxHeldLongWriteBytes.
	// The budget for staging admits those at once, so freeing their data would only add page faults and a copy.
	heldWriteCount        = 8
	maxHeldLongWriteBytes = 32 << 20
	// maxUndroppedBytes bounds the data of the requests whose buffer is unknown, such as the requests of rings. A further one fails.
	maxUndroppedBytes = 2 << 30
)

// ErrAmbiguousSize fails a request, without effect, that the kernel may have derived from an outdated cached size.
var ErrAmbiguousSize = fmt.Errorf("the request may depend on an outdated cached size: %w", syscall.ESTALE)

// Write is a direct WRITE request.
//
// The first request of a call commits all of it, and the others are only acknowledged. Committing in the
// last is impossible: if that failed, the call would still return the length of the requests before it.
type Write struct {
	service *Service
	file    *File
	request caller.Request
	split   *splitCall
	// isAcknowledgement reports that an earlier request has committed split.
	isAcknowledgement bool
	// isAtCachedSize reports that the offset of the request was in the SizeLog at its arrival.
	isAtCachedSize bool
	// heldLength is the request's part of Service.heldWriteBytes.
	heldLength int64
	// offset is the offset of the call in the file, once it has committed.
	offset int64
}

// BeginWrite finds the call of request. End must follow, also after an error.
// It passes request.Data to discardData if the write reads those bytes from the caller instead.
func (s *Service) BeginWrite(file *File, request caller.Request, discardData func([]byte)) (*Write, error) {
	request.MayAppend = request.Offset >= file.sizes.getMinSize()
	w := &Write{service: s, file: file, request: request, split: s.resumeSplitCall(file, request), offset: request.Offset}
	w.isAtCachedSize = file.sizes.hasSize(request.Offset)
	if w.isAcknowledgement = w.split != nil; w.isAcknowledgement {
		return w, nil
	}
	w.split, w.heldLength = &splitCall{file: file, offset: request.Offset}, int64(request.Length)
	maxHeldBytes := min(max(heldWriteCount*w.heldLength, maxHeldWriteBytes), maxHeldLongWriteBytes)
	w.request.DropsData = s.heldWriteBytes.Add(w.heldLength) > maxHeldBytes && request.Length >= minDroppedLength
	var err error
	if w.split.call, err = s.inspector.FindCall(w.request); err != nil {
		return w, err
	}
	if !w.split.call.UsesRequestData() {
		discardData(request.Data)
		s.heldWriteBytes.Add(-w.heldLength)
		w.heldLength = 0
	}
	return w, w.checkCall()
}

// checkCall fails a call that cannot be committed as its caller means it.
func (w *Write) checkCall() error {
	s, request, call := w.service, w.request, &w.split.call
	// A fatal signal stops the kernel's pinning of the buffer, and the kernel sends the pages that it has.
	mayBePrefix := call.Source != caller.SourceSystemCall || call.Length > int64(request.Length)
	if mayBePrefix && caller.IsBeingKilled(request.ThreadID) {
		return ErrInterrupted
	}
	if heldBytes := s.heldWriteBytes.Load(); w.heldLength >= minDroppedLength && request.DropsData && heldBytes > maxUndroppedBytes {
		return s.refuseRequest(request, fmt.Errorf("the writes in progress hold %d bytes: %w", heldBytes, syscall.ENOMEM))
	}
	if err := s.checkRingOffset(w.file, request, call); err != nil {
		return err
	}
	if w.isLong() {
		return s.longWrites.addCall(request.ThreadID, call)
	}
	if isWholeAppend := call.Source.IsAsynchronous() && call.IsIntentKnown && call.IsAppend; isWholeAppend {
		return nil
	}
	return s.admitLoneRequest(request, call.Source, request.Length)
}

// isLong reports whether the request is the first of several of a system call.
func (w *Write) isLong() bool {
	return !w.isAcknowledgement && w.split.call.Source == caller.SourceSystemCall && w.split.call.Length > int64(w.request.Length)
}

// IsAcknowledgement reports whether an earlier request has committed the bytes of this one. Commit must then be omitted.
func (w *Write) IsAcknowledgement() bool { return w.isAcknowledgement }

// GetLength returns the number of bytes that Commit stores.
func (w *Write) GetLength() int64 { return w.split.call.Length }

// GetOffset returns the offset in the file at which Commit has stored them.
func (w *Write) GetOffset() int64 { return w.offset }

// IsAppend reports whether Commit ignores the offset of the request.
func (w *Write) IsAppend() bool {
	// With O_APPEND, only RWF_NOAPPEND explains an offset below every cached size.
	return w.split.call.IsAppend && (w.split.call.IsIntentKnown || w.request.MayAppend)
}

// Commit commits the whole call, or stages it in the transaction of the file.
func (w *Write) Commit(ctx context.Context, credentials fs.Credentials) (err error) {
	call, file := &w.split.call, w.file.file
	if isStaged, err := w.file.stageWrite(ctx, call, w.offset, w.IsAppend()); isStaged {
		return err
	}
	if w.IsAppend() {
		w.offset, err = file.Append(ctx, credentials, call, call.Length)
		return err
	}
	if call.IsIntentKnown || !w.isAtCachedSize {
		return file.Write(ctx, credentials, call, w.offset, call.Length)
	}
	w.file.sizes.RecordUnknownWriter()
	if err = file.WriteIfSize(ctx, credentials, w.request.Data, w.offset, w.offset); errors.Is(err, syscall.ESTALE) || w.offset == fs.MaxFileSize {
		return w.service.refuseRequest(w.request, fmt.Errorf("the flags of a write are unreadable: %w: %w", ErrAmbiguousSize, err))
	}
	return err
}

// End must precede the reply to the request, which is a success if err is nil.
// populateBuffers is fusedev.Connection.PopulateBuffers for the file.
func (w *Write) End(err error, populateBuffers func(dataLength int64) (release func())) {
	s, request := w.service, w.request
	s.heldWriteBytes.Add(-w.heldLength)
	if err == nil {
		if w.isLong() {
			w.split.releaseBuffers = populateBuffers(w.split.call.Length - int64(request.Length))
			s.longWrites.recordCommit(request.ThreadID)
		}
		w.file.sizes.RecordGrowth(request.Offset + int64(request.Length))
		s.suspendSplitCall(w.split, request, request.Length)
		return
	}
	w.file.sizes.recordEvent(eventFailedWrite)
	w.file.failTransaction(err)
	_ = s.expectRepetition(w.file, request, &w.split.call, 0) // The request fails in any case.
}
