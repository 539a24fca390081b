package transfer

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/nereidfs/nereid/internal/base/clock"
	"github.com/nereidfs/nereid/internal/fs/mount/caller"
)

// sweepInterval separates the searches for calls whose caller died or stopped between two requests.
const sweepInterval = 5 * time.Second

// splitCall is a read or write call of which the kernel has yet to send a request.
type splitCall struct {
	call caller.Call
	file *File
	// offset is the offset of the first request, and nextOffset the offset of the next one.
	// For an append they are the kernel's offsets, not the file's.
	offset, nextOffset int64
	// snapshot is nil for a write, all of which has been committed or staged.
	snapshot *readSnapshot
	// releaseBuffers is nil, or the result of the populateBuffers of Write.End.
	releaseBuffers func()
}

func (c *splitCall) getEndOffset() int64 { return c.offset + c.call.Length }

func (c *splitCall) close() {
	if c.snapshot != nil {
		c.snapshot.view.Close()
	}
	if c.releaseBuffers != nil {
		c.releaseBuffers()
	}
}

// splitCallTable holds each thread's split call between two of its requests.
// Whoever removes a call from the table owns it.
type splitCallTable struct {
	mutex sync.Mutex
	calls map[uint32]*splitCall
}

// put stores the call of a thread, and closes an abandoned call that it replaces.
func (t *splitCallTable) put(threadID uint32, call *splitCall) {
	t.mutex.Lock()
	if t.calls == nil {
		t.calls = make(map[uint32]*splitCall)
	}
	abandoned := t.calls[threadID]
	t.calls[threadID] = call
	t.mutex.Unlock()
	if abandoned != nil {
		abandoned.close()
	}
}

// take removes and returns the call of a thread if it satisfies matches, or returns nil.
func (t *splitCallTable) take(threadID uint32, matches func(*splitCall) bool) *splitCall {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	call := t.calls[threadID]
	if call == nil || !matches(call) {
		return nil
	}
	delete(t.calls, threadID)
	return call
}

// list returns a copy of the table, which does not own the calls.
func (t *splitCallTable) list() map[uint32]*splitCall {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return maps.Clone(t.calls)
}

// resumeSplitCall returns the call that request continues, which the caller then owns, or nil.
func (s *Service) resumeSplitCall(file *File, request caller.Request) *splitCall {
	split := s.splitCalls.take(request.ThreadID, func(*splitCall) bool { return true })
	if split == nil {
		return nil
	}
	hasDirection := request.IsWrite == (split.snapshot == nil)
	isNext := request.Offset == split.nextOffset && request.Offset+int64(request.Length) <= split.getEndOffset()
	if split.file == file && hasDirection && isNext && s.inspector.IsContinuedBy(&split.call, request, request.Offset-split.offset) {
		return split
	}
	split.close() // A thread makes one call at a time, so the kernel has abandoned this one.
	return nil
}

// suspendSplitCall keeps split for the request that follows request, or closes it if none follows.
func (s *Service) suspendSplitCall(split *splitCall, request caller.Request, transferredLength int) {
	split.nextOffset = request.Offset + int64(transferredLength)
	if transferredLength < request.Length || split.nextOffset == split.getEndOffset() {
		split.close()
		return
	}
	s.splitCalls.put(request.ThreadID, split)
}

// CountSplitCalls returns the number of calls that are between two requests.
func (s *Service) CountSplitCalls() int { return len(s.splitCalls.list()) }

// RunSweeps closes abandoned calls until ctx ends. A timeout cannot identify them: a frozen caller continues its call after any delay.
func (s *Service) RunSweeps(ctx context.Context) {
	for clock.Sleep(ctx, sweepInterval) {
		s.longWrites.removeReturnedCalls(s.inspector)
		for threadID, split := range s.splitCalls.list() {
			if isInProgress, err := s.inspector.IsInProgress(&split.call); isInProgress || err != nil {
				continue
			}
			if s.splitCalls.take(threadID, func(current *splitCall) bool { return current == split }) != nil {
				split.close()
			}
		}
	}
}

// Close releases the snapshots of the split calls. No request may be in progress.
func (s *Service) Close() {
	for _, split := range s.splitCalls.list() {
		split.close()
	}
	_ = s.longWrites.guardFile.Close() // It can be nil.
}
