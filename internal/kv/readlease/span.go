package readlease

// A header that is being written gets no lease. A span lease instead covers only the extents in one interval of its map.
// It follows the same protocol, except that only the writes that overlap it count, including the writes of its own holder.

import (
	"context"
	"slices"
	"time"
)

const (
	// maxSpanGrantCount bounds the span leases of one key, and so the work of each write.
	maxSpanGrantCount = 256
	// After a recall, a key gets no span lease for spanCoolingFactor times the
	// duration of that recall. A writer therefore waits for a fifth of its time at most.
	spanCoolingFactor = 4
)

// Span is the interval [Offset, EndOffset) of the extent map whose header is Key.
type Span struct {
	Key               Key
	Offset, EndOffset int64
}

func (s Span) overlapsSpan(other Span) bool {
	return s.Offset < other.EndOffset && other.Offset < s.EndOffset
}

// spanState holds the span leases of one key.
type spanState struct {
	grants []spanGrant
	// writes holds those between BeginSpanWrite and EndSpanWrite.
	writes      []Span
	regrantTime time.Duration
}

type spanGrant struct {
	grant
	span Span
}

// getSpanState needs the mutex of s.
func (s *shard) getSpanState(key Key) *spanState {
	if s.spans[key] == nil {
		s.spans[key] = &spanState{}
	}
	return s.spans[key]
}

// dropFinishedSpans needs the mutex of s.
func (s *shard) dropFinishedSpans(key Key, now time.Duration) {
	state := s.spans[key]
	state.grants = slices.DeleteFunc(state.grants, func(g spanGrant) bool { return g.isOver(now) })
	if len(state.grants) == 0 && len(state.writes) == 0 && state.regrantTime <= now {
		delete(s.spans, key)
	}
}

// GrantSpan lets clientID cache the extents of span until expiry, and reports whether it may.
func (t *Table) GrantSpan(clientID uint64, span Span, expiry time.Duration) bool {
	s := t.lockShard(span.Key)
	defer s.mutex.Unlock()
	if len(s.spans) >= maxKeysPerShard {
		return false
	}
	state := s.getSpanState(span.Key)
	if len(state.grants) >= maxSpanGrantCount || t.clock.ReadMonotonic() < state.regrantTime || slices.ContainsFunc(state.writes, span.overlapsSpan) {
		return false
	}
	state.grants = append(state.grants, spanGrant{grant{clientID: clientID, expiry: expiry}, span})
	return true
}

// BeginSpanWrite stops the grants that overlap spans, and returns once no client may use one.
// Whatever it returns, the caller calls EndSpanWrite when the write can no longer apply.
func (t *Table) BeginSpanWrite(ctx context.Context, spans []Span) error {
	var recalled []grant
	for _, span := range spans {
		recalled = t.recallSpan(span, recalled)
	}
	if len(recalled) == 0 {
		return nil
	}
	startTime := t.clock.ReadMonotonic()
	err := t.waitForRecalls(ctx, recalled)
	now := t.clock.ReadMonotonic()
	for _, span := range spans {
		s := t.lockShard(span.Key)
		state := s.spans[span.Key]
		state.regrantTime = max(state.regrantTime, now+spanCoolingFactor*(now-startTime))
		s.mutex.Unlock()
	}
	return err
}

// recallSpan appends the grants for which the writer of span must wait to recalled.
func (t *Table) recallSpan(span Span, recalled []grant) []grant {
	s := t.lockShard(span.Key)
	defer s.mutex.Unlock()
	state := s.getSpanState(span.Key)
	state.writes = append(state.writes, span)
	for index := range state.grants {
		if g := &state.grants[index]; g.span.overlapsSpan(span) && !g.isOver(t.clock.ReadMonotonic()) {
			if g.recall == nil {
				t.recallClientSpans(state, span.Key, g.clientID)
			}
			recalled = append(recalled, g.grant)
		}
	}
	return recalled
}

// recallClientSpans recalls all grants of clientID in state, because a recall names only their key.
func (t *Table) recallClientSpans(state *spanState, key Key, clientID uint64) {
	var held []*grant
	var lastExpiry time.Duration
	for index := range state.grants {
		if g := &state.grants[index].grant; g.clientID == clientID && g.recall == nil {
			held, lastExpiry = append(held, g), max(lastExpiry, g.expiry)
		}
	}
	batch := t.queueRecall(clientID, key, lastExpiry)
	for _, g := range held {
		g.recall = batch
	}
}

// EndSpanWrite undoes BeginSpanWrite.
func (t *Table) EndSpanWrite(spans []Span) {
	for _, span := range spans {
		s := t.lockShard(span.Key)
		state := s.spans[span.Key]
		index := slices.Index(state.writes, span)
		state.writes = slices.Delete(state.writes, index, index+1)
		s.dropFinishedSpans(span.Key, t.clock.ReadMonotonic())
		s.mutex.Unlock()
	}
}
