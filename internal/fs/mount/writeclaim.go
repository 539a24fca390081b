package mount

// An asynchronous write can arrive while its submitter is in a later write call that begins with the same bytes at the same
// offset, and nothing tells it from the first request of that call. Whichever comes first commits the call. Every other request
// that begins with the call's bytes at its offset waits for that, and is only acknowledged: it is part of the call, or the call overwrites it.

import (
	"cmp"
	"fmt"
	"maps"
	"sync"
	"time"

	"github.com/nereidfs/nereid/internal/fs"
	"github.com/nereidfs/nereid/internal/fs/mount/caller"
)

// writeClaim records that the request with requestID has taken a call as its own.
type writeClaim struct {
	span
	threadID         uint32
	inode, requestID uint64
	transaction      *fs.Transaction
	time             time.Time
	// hasAppendFlag reports O_APPEND, which the call may have overridden.
	hasAppendFlag bool
	// call is nil if it consists of that request alone, or appends and so does not overwrite span. The fields below are then unused.
	call *caller.Call
	// threadStartTime tells the thread from a later one with its ID and its number of completed calls.
	threadStartTime string
	// isCommitted is set before ended is closed.
	isCommitted bool
	ended       chan struct{}
}

// writeClaims holds the last claim of each thread.
type writeClaims struct {
	mutex  sync.Mutex
	claims map[uint32]*writeClaim
}

func (c *writeClaims) findClaim(threadID uint32) *writeClaim {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.claims[threadID]
}

// replaceClaim reports false, and has no effect, unless previous is the claim of threadID. Both may be nil.
func (c *writeClaims) replaceClaim(threadID uint32, previous, claim *writeClaim) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch {
	case c.claims[threadID] != previous:
		return false
	case claim == nil:
		delete(c.claims, threadID)
	case c.claims == nil:
		c.claims = map[uint32]*writeClaim{threadID: claim}
	default:
		c.claims[threadID] = claim
	}
	return true
}

// sweepClaims forgets the calls that have returned.
func (c *writeClaims) sweepClaims(inspector *caller.Inspector) {
	c.mutex.Lock()
	claims := maps.Clone(c.claims)
	c.mutex.Unlock()
	for threadID, claim := range claims {
		if time.Since(claim.time) > sweepInterval && claim.hasEnded() && !claim.isInProgress(inspector) {
			c.replaceClaim(threadID, claim, nil)
		}
	}
}

func (c *writeClaim) isInProgress(inspector *caller.Inspector) bool {
	if c.call == nil {
		return false
	}
	isInProgress, _ := inspector.IsInProgress(c.call)
	return isInProgress && caller.ReadStartTime(c.threadID) == c.threadStartTime
}

// isCommittedBy waits for claim, which may be nil, if its call is in progress and covers the request. It reports whether that has committed.
func (w *directWrite) isCommittedBy(claim *writeClaim) bool {
	if claim == nil || claim.inode != w.request.Inode || claim.transaction != w.transaction || claim.hasAppendFlag != w.request.IsAppend ||
		w.request.Offset < claim.offset || w.getSpan().endOffset > claim.endOffset || !claim.isInProgress(w.server.inspector) ||
		!claim.call.HasDataAt(w.request, w.request.Offset-claim.offset) {
		return false
	}
	<-claim.ended
	return claim.isCommitted
}

// claimCall returns a claim on call, which the caller must end. It returns nil if another request has committed
// the call, and an error that matches caller.ErrNotInspectable if the request is no part of it.
func (w *directWrite) claimCall(call caller.Call) (*writeClaim, error) {
	claims, threadID := &w.server.splitCalls.writes, w.request.ThreadID
	claim := &writeClaim{
		span: span{w.request.Offset, w.request.Offset + call.Length}, threadID: threadID, inode: w.request.Inode,
		requestID: w.input.Unique, transaction: w.transaction, time: time.Now(), hasAppendFlag: w.request.IsAppend,
	}
	if call.Length > int64(w.request.Length) && !call.IsAppend {
		claim.call, claim.threadStartTime, claim.ended = new(call), caller.ReadStartTime(threadID), make(chan struct{})
	}
	for {
		previous := claims.findClaim(threadID)
		if w.isCommittedBy(previous) {
			return nil, nil
		}
		if claim.call != nil && previous != nil && previous.requestID > claim.requestID && previous.inode == claim.inode && previous.span == claim.span {
			return nil, fmt.Errorf("%w: request %d has served the call of thread %d", caller.ErrNotInspectable, previous.requestID, threadID)
		}
		// The call's own first request may have yet to find that claim.
		if claim.call == nil && previous != nil && !previous.hasEnded() {
			return claim, nil
		}
		if claims.replaceClaim(threadID, previous, claim) {
			break
		}
	}
	if claim.call == nil {
		return claim, nil
	}
	isInProgress, err := w.server.inspector.IsInProgress(claim.call)
	if !isInProgress {
		claim.endClaim(false)
		return nil, cmp.Or(err, fmt.Errorf("%w: the call of thread %d has returned", caller.ErrNotInspectable, threadID))
	}
	return claim, nil
}

func (c *writeClaim) endClaim(isCommitted bool) {
	if c.call != nil {
		c.isCommitted = isCommitted
		close(c.ended)
	}
}

func (c *writeClaim) hasEnded() bool { return c.call == nil || isClosed(c.ended) }
