package payload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
)

const (
	collectionInterval = 500 * time.Millisecond
	// fullScanPassCount is the period, in passes, of examining every candidate.
	fullScanPassCount = 20
	// recentPassCount is how many passes examine a new candidate. They allow for
	// the delay until its batch commits and its pins end.
	recentPassCount = 4
	// collectionBatchSize bounds the candidates in memory and how long a pin
	// waits for the collector.
	collectionBatchSize = 1024
)

// candidate is a record of a payload that may have no holder.
type candidate struct {
	sequenceNumber uint64
	id             wire.PayloadID
	// provisional is nil unless the record has a ProvisionalHolder.
	provisional *Retention
}

// collector frees the payloads that have no holder, pin or staging timeout.
type collector struct {
	store     *Store
	passCount int
	// recentSequenceNumbers is a ring of Store.lastSequenceNumber at the last
	// passes. Most passes start from its oldest element, and so skip the
	// tombstones of earlier candidates.
	recentSequenceNumbers [recentPassCount]uint64
}

func (c *collector) collectPayloads(ctx context.Context) error {
	s := c.store
	last := s.lastSequenceNumber.Load()
	oldest := &c.recentSequenceNumbers[c.passCount%recentPassCount]
	first := *oldest + 1
	*oldest = last
	isUnderPressure := s.isUnderPressure()
	if c.passCount++; c.passCount%fullScanPassCount == 0 || isUnderPressure {
		first = 1
		s.evictExpiredEntries(isUnderPressure)
	}
	s.probeDrive()
	advanceVersion := sync.OnceFunc(s.advanceVersion)
	err := s.scanCandidates(first, last, func(candidates []candidate) error {
		advanceVersion()
		return cmp.Or(s.collectCandidates(candidates), ctx.Err())
	})
	if errors.Is(err, ctx.Err()) {
		return nil
	}
	return err
}

// scanCandidates visits the sequence numbers in [first, last] in batches, until visit returns an error.
func (s *Store) scanCandidates(first, last uint64, visit func([]candidate) error) error {
	for first <= last {
		candidates, err := s.readCandidates(first, last)
		if err != nil || len(candidates) == 0 {
			return err
		}
		if err := visit(candidates); err != nil {
			return err
		}
		first = candidates[len(candidates)-1].sequenceNumber + 1
	}
	return nil
}

func (s *Store) evictExpiredEntries(isUnderPressure bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, staged := range s.entries {
		if isUnderPressure && time.Until(staged.stagingDeadline) <= StagingTimeout-pressuredStagingTimeout {
			staged.stagingDeadline = time.Time{}
		}
		s.evictEntry(staged)
	}
}

// readCandidates returns the first batch of sequence numbers in [first, last].
func (s *Store) readCandidates(first, last uint64) (candidates []candidate, err error) {
	bounds := engine.Span{Start: encodeNumericKey(kindCandidate, first), End: encodeNumericKey(kindCandidate, last+1)}
	var decodeErr error
	err = scanRecords(s.engine, bounds, func(key, value []byte) bool {
		var next candidate
		if next, decodeErr = decodeCandidate(key, value); decodeErr != nil {
			return false
		}
		candidates = append(candidates, next)
		return len(candidates) < collectionBatchSize
	})
	return candidates, errors.Join(err, decodeErr)
}

// collectCandidates deletes the candidates whose payloads are held, absent or
// freed here. It keeps those that only a pin or a staging timeout protects.
func (s *Store) collectCandidates(candidates []candidate) error {
	batch := s.engine.NewBatch()
	deletionDone := make(chan struct{})
	claims := make(map[wire.PayloadID]bool)
	var deletedLocations []*wire.PayloadLocation
	var readErr, buildErr error
	for _, next := range candidates {
		if !claims[next.id] {
			location, isResolved, err := s.examineCandidate(next, claims, deletionDone)
			if readErr = cmp.Or(readErr, err); err != nil || !isResolved {
				continue
			}
			if location != nil {
				s.allocator.reserveExtent(location.SegmentId, getExtent(location))
				buildErr = errors.Join(buildErr, deleteLocation(batch, location))
				deletedLocations = append(deletedLocations, location)
			}
		}
		buildErr = errors.Join(buildErr, batch.Delete(encodeNumericKey(kindCandidate, next.sequenceNumber)))
	}
	s.commitBatch(batch, buildErr)

	s.mutex.Lock()
	for id := range claims {
		delete(s.entries, id)
	}
	s.mutex.Unlock()
	close(deletionDone)

	if len(deletedLocations) > 0 {
		s.advanceVersion()
		// A crash before this sync may restore the holders and the locations.
		if err := s.engine.Sync(); err != nil {
			s.engine.Fail(fmt.Errorf("sync payload deletions: %w", err))
		}
	}
	for _, location := range deletedLocations {
		s.allocator.freeExtent(location.SegmentId, getExtent(location))
	}
	return readErr
}

// examineCandidate returns the location to delete, if any, and whether the
// candidate is then obsolete. If it blocks the pins of the payload until deletionDone,
// it stores isResolved in claims.
func (s *Store) examineCandidate(examined candidate, claims map[wire.PayloadID]bool, deletionDone chan struct{}) (location *wire.PayloadLocation, isResolved bool, err error) {
	id := examined.id
	// This check keeps the readers of live payloads from waiting for a claim.
	if hasKey, isHeld, err := readHolderKinds(s.engine, id); isHeld || err != nil {
		// A retention may end before the key arrives, so it replaces no provisional holder.
		return nil, hasKey || examined.provisional == nil, err
	}
	s.mutex.Lock()
	if existing := s.entries[id]; existing != nil && existing.isProtected() {
		s.mutex.Unlock()
		return nil, false, nil
	}
	s.entries[id] = &entry{id: id, deletionDone: deletionDone}
	s.mutex.Unlock()

	// A holder may have been added under a pin that has since ended. From here
	// on, one can be added only while another exists.
	isHeld, err := hasHolder(s.engine, id)
	if !isHeld && err == nil {
		location, err = readLocation(s.engine, id)
	}
	claims[id] = err == nil
	return location, err == nil, err
}
