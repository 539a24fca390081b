package mount

import (
	"maps"
	"sync"
	"time"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/mount/caller"
)

// sweepInterval separates the searches for calls whose caller died or stopped between two requests.
const sweepInterval = 5 * time.Second

// splitCall is a read or write call of which the kernel has yet to send a request.
type splitCall struct {
	call     caller.Call
	handleID uint64
	// isRead is false for a write, all of which has been committed or staged.
	isRead bool
	// The buffer of a read at offset has filledLength bytes of the snapshot. isFilled reports that those are all.
	offset, filledLength int64
	isFilled             bool
	buffer               readBuffer
	view                 *fs.View
	// nextOffset is the offset of the next request, and endOffset the end of the
	// last. For an append they are the kernel's offsets, not the file's.
	nextOffset, endOffset int64
}

func (c *splitCall) close() {
	if c.view != nil {
		c.view.Close()
	}
}

// splitCallTable holds each thread's split call between two of its requests.
// Whoever removes a call from the table owns it.
type splitCallTable struct {
	mutex  sync.Mutex
	calls  map[uint32]*splitCall
	fills  bufferFills
	writes writeClaims
	gates  callGates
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
func (s *server) resumeSplitCall(handleID uint64, request caller.Request) *splitCall {
	split := s.splitCalls.take(request.ThreadID, func(split *splitCall) bool {
		return split.handleID == handleID && split.isRead != request.IsWrite &&
			split.nextOffset == request.Offset && request.Offset+int64(request.Length) <= split.endOffset
	})
	if split == nil {
		return nil
	}
	// An error would shorten the call, and only a call that the kernel has shortened is followed by another at that offset.
	if isInProgress, err := s.inspector.IsInProgress(&split.call); !isInProgress && err == nil {
		split.close()
		return nil
	}
	return split
}

// suspendSplitCall keeps split for the request that follows request, or closes it if none follows.
func (s *server) suspendSplitCall(split *splitCall, request caller.Request, transferredLength int) {
	split.nextOffset = request.Offset + int64(transferredLength)
	if transferredLength < request.Length || split.nextOffset == split.endOffset {
		split.close()
		return
	}
	s.splitCalls.put(request.ThreadID, split)
}

// sweepSplitCalls closes abandoned calls. A timeout cannot identify them: a
// frozen caller continues its call after any delay.
func (s *server) sweepSplitCalls() {
	ticker := time.NewTicker(sweepInterval)
	defer ticker.Stop()
	for {
		select {
		case <-s.ctx.Done():
			return
		case <-ticker.C:
		}
		s.splitCalls.fills.sweepFills(s.inspector)
		s.splitCalls.writes.sweepClaims(s.inspector)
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
