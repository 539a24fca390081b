package transfer

// A kernel that fails the probe of ring offsets, or has short requests, needs the system call of every read. A ring can make
// a request while its thread returns from a read of another file, so the descriptor of that call must be verified too.
// The result is kept, because a descriptor cannot change its file without a FLUSH. See journal/design/read-path.md.

import "sync/atomic"

// descriptorCache holds the last descriptor of a File that a read has verified.
type descriptorCache struct {
	closeCount atomic.Uint64
	verified   atomic.Pointer[verifiedDescriptor]
}

type verifiedDescriptor struct {
	descriptor          int32
	tableID, closeCount uint64
}

// RecordClose follows the close of any descriptor of f.
func (f *File) RecordClose() { f.descriptors.closeCount.Add(1) }

// findCall sets r.call. tableID identifies the descriptor table of the caller.
func (r *Read) findCall(tableID uint64) (err error) {
	cache, inspector := &r.file.descriptors, r.service.inspector
	verified, closeCount := cache.verified.Load(), cache.closeCount.Load()
	mayBeRefused := r.request.Length >= inspector.GetLimits().MaxLength || !r.file.repetitions.isEmpty()
	if verified != nil && verified.tableID == tableID && verified.closeCount == closeCount && !mayBeRefused {
		r.request.KnownDescriptor = &verified.descriptor
	}
	if r.call, err = inspector.FindCall(r.request); err == nil && r.call.VerifiedDescriptor != nil {
		cache.verified.Store(&verifiedDescriptor{*r.call.VerifiedDescriptor, tableID, closeCount})
	}
	return err
}

// verifyCall repeats findCall without the cache. A ring's request at an explicit offset
// can have passed for a read of the same file, which matters once the reply is short.
func (r *Read) verifyCall() (err error) {
	if r.request.KnownDescriptor != nil && !r.service.config.RingOffsets.isAdvanced(r.request) {
		r.request.KnownDescriptor = nil
		r.call, err = r.service.inspector.FindCall(r.request)
	}
	return err
}
