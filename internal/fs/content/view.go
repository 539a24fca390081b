package content

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/nereidfs/nereid/internal/base/buffer"
	"github.com/nereidfs/nereid/internal/fs/schema"
	"github.com/nereidfs/nereid/internal/kv/kvclient"
	"github.com/nereidfs/nereid/internal/net/wire"
)

// View is a snapshot of a span of a file. It is safe for concurrent use.
type View struct {
	store             *Store
	inode             uint64
	offset, endOffset int64
	credit            *fetchCredit
	// spans is nil unless the header may be outdated.
	spans *kvclient.SpanReader

	mutex sync.Mutex
	// snapshot may be replaced by a newer one until isDelivered is set, and then only by one with the same bytes.
	snapshot *spanSnapshot
	// isDelivered reports that the caller has seen bytes or the header.
	isDelivered bool
	// prefetchedOffset is the end of the readahead within the span.
	prefetchedOffset int64
}

// spanSnapshot is the immutable state of a span at timestamp.
type spanSnapshot struct {
	header    *wire.Value
	extents   []*wire.Extent
	timestamp int64
	// lease is nil if no extent has a source.
	lease *viewLease
}

// hasSameBytes reports whether only rewrites separate s from other. Every other change sets ctime, which no call can set back.
// Appends that share a command differ only in the length.
func (s *spanSnapshot) hasSameBytes(other *spanSnapshot) bool {
	return s.header.GetField(schema.StatFieldChangeTime) == other.header.GetField(schema.StatFieldChangeTime) &&
		s.header.GetField(wire.ExtentFieldLength) == other.header.GetField(wire.ExtentFieldLength)
}

// readSnapshot reads the span. If readahead is not nil, it also returns the result of its scan.
func (v *View) readSnapshot(ctx context.Context, readahead *readaheadPlan) (_ *spanSnapshot, upcoming *wire.ReadResult, _ error) {
	startTime := time.Now()
	scan := &wire.ExtentScan{Offset: v.offset, EndOffset: v.endOffset}
	reads := []*wire.Read{BuildExtentRead(v.inode, scan)}
	if readahead != nil {
		reads = append(reads, BuildExtentRead(v.inode, readahead.buildScan()))
	}
	results, err := v.executeScans(ctx, reads)
	if err != nil {
		return nil, nil, err
	}
	if readahead != nil {
		upcoming = results[1]
	}
	state := &spanSnapshot{header: results[0].Value, extents: results[0].Extents, timestamp: results[0].Timestamp}
	if results[0].IsTruncated {
		// A full range ends the hold rather than keep what a concurrent truncation removes.
		for err = kvclient.ErrSnapshotExpired; errors.Is(err, kvclient.ErrSnapshotExpired); {
			state, err = v.store.readPagedSnapshot(ctx, v.inode, scan)
		}
		if err != nil {
			return nil, nil, err
		}
	}
	if err := checkAlive(v.inode, state.header); err != nil {
		return nil, nil, err
	}
	if slices.ContainsFunc(state.extents, func(extent *wire.Extent) bool { return extent.SourceId != 0 }) {
		state.lease = v.store.scheduleLease(v.inode, state.timestamp, startTime)
	}
	return state, upcoming, nil
}

func (v *View) executeScans(ctx context.Context, reads []*wire.Read) ([]*wire.ReadResult, error) {
	if v.spans == nil || len(reads) > 1 {
		return v.store.kv.ReadCached(ctx, reads...)
	}
	result, err := v.spans.ReadExtents(ctx, v.store.kv, reads[0])
	return []*wire.ReadResult{result}, err
}

func (s *Store) readPagedSnapshot(ctx context.Context, inode uint64, scan *wire.ExtentScan) (*spanSnapshot, error) {
	hold, err := s.kv.Hold(ctx, inode, inode)
	if err != nil {
		return nil, err
	}
	defer hold.Release()
	state := &spanSnapshot{timestamp: hold.Timestamp}
	for page, err := range ScanExtents(ctx, hold.Read, inode, scan) {
		if err != nil {
			return nil, err
		}
		state.header, state.extents = page.Value, append(state.extents, page.Extents...)
	}
	return state, nil
}

// GetHeader returns the stat value of the snapshot. A later ReadAt can no
// longer move to newer bytes, so call it after the first ReadAt if possible.
func (v *View) GetHeader() *wire.Value {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.isDelivered = true
	return v.snapshot.header
}

// BuildUnchangedCondition returns a condition on the stat key, which holds only if the bytes of the span are
// those of the snapshot. Changes outside the span do not affect it. It must follow a ReadAt.
func (v *View) BuildUnchangedCondition() *wire.Condition {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	condition := &wire.Condition{Kind: wire.Condition_EXTENTS_UNCHANGED, Operand: v.snapshot.header.GetTimestamp(), Offset: v.offset, EndOffset: v.endOffset}
	for _, extent := range FindOverlapping(v.snapshot.extents, v.offset, v.endOffset) {
		condition.CoveredBytes += extent.Slice(v.offset, v.endOffset).Length
	}
	return condition
}

// ReadAt reads at a file offset within the span. The count is below
// len(destination) only at the end of the file or of the span, which is no error.
func (v *View) ReadAt(ctx context.Context, destination []byte, offset int64) (int, error) {
	return v.ReadDeferred(ctx, destination, offset, nil)
}

// ReadDeferred is ReadAt that leaves parts of destination to copies, which must be empty.
func (v *View) ReadDeferred(ctx context.Context, destination []byte, offset int64, copies *buffer.DeferredCopies) (int, error) {
	if offset < v.offset {
		return 0, fmt.Errorf("offset %d precedes the view at %d: %w", offset, v.offset, ErrInvalidOffset)
	}
	for ; ; copies.Discard() {
		v.mutex.Lock()
		state := v.snapshot
		v.mutex.Unlock()
		endOffset := min(v.endOffset, state.header.GetField(wire.ExtentFieldLength))
		length := min(int64(len(destination)), max(endOffset-offset, 0))
		if offset+length < endOffset {
			v.prefetchSpan(state, offset+length)
		}
		err := v.store.readExtents(ctx, v.classifyFile(state.header), state.extents, destination[:length], offset, copies)
		switch {
		case errors.Is(err, kvclient.ErrBytesMissing):
			if err := v.replaceSnapshot(ctx, state, err); err != nil {
				return 0, err
			}
		case err != nil:
			return 0, err
		case v.markDelivered(state):
			return int(length), nil
		}
	}
}

// prefetchSpan keeps the fragments of a long read call ahead of the caller.
func (v *View) prefetchSpan(state *spanSnapshot, offset int64) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	endOffset := min(v.endOffset, GetNextBoundary(offset+maxReadaheadBytes-1, PieceSize))
	v.prefetchedOffset = v.store.prefetchExtents(v.classifyFile(state.header), state.extents, span{max(offset, v.prefetchedOffset), endOffset}, false)
}

// markDelivered reports false if state was replaced, and its bytes must be discarded.
func (v *View) markDelivered(state *spanSnapshot) bool {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.snapshot == state {
		v.isDelivered = true
	}
	return v.snapshot == state
}

// replaceSnapshot moves the view past stale, whose bytes may have been freed. It
// returns cause if the caller has seen stale and the file has changed since, or if the bytes are still live.
func (v *View) replaceSnapshot(ctx context.Context, stale *spanSnapshot, cause error) error {
	fresh, _, err := v.readSnapshot(ctx, nil)
	if err != nil {
		return err
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	switch {
	case v.snapshot != stale:
		fresh.lease.release()
		return nil
	case v.isDelivered && !fresh.hasSameBytes(stale), slices.EqualFunc(fresh.extents, stale.extents, (*wire.Extent).HasSameLocation):
		fresh.lease.release()
		return cause
	case v.isDelivered:
		fresh.header = stale.header
	}
	stale.lease.release()
	v.snapshot = fresh
	return nil
}

// Close lets maintenance free the superseded bytes of the snapshot. No ReadAt may be running.
func (v *View) Close() {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.snapshot.lease.release()
}
