package payload

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
)

// entry is the volatile state of a payload, which may be absent.
type entry struct {
	id       wire.PayloadID
	pinCount int
	// stagingDeadline protects a payload that awaits its first reference.
	stagingDeadline time.Time
	// location is nil while the payload is absent or its record is not yet
	// read. It is set once, and only after the bytes are durable.
	location *wire.PayloadLocation
	// stored is closed when location is set. The first waiter creates it.
	stored chan struct{}
	// writeDone is not nil while a goroutine writes the payload.
	writeDone chan struct{}
	// deletionDone is not nil while the collector owns the entry, which then has no pin.
	deletionDone chan struct{}
}

func (e *entry) isProtected() bool {
	return e.pinCount > 0 || time.Now().Before(e.stagingDeadline)
}

func (e *entry) setLocation(location *wire.PayloadLocation) {
	if e.location == nil && location != nil {
		e.location = location
		if e.stored != nil {
			close(e.stored)
		}
	}
}

// pinEntry pins the ID of reference, whether or not the payload is present, and
// returns its location or nil. After success the caller calls unpinEntry.
func (s *Store) pinEntry(reference *wire.PayloadReference) (*entry, *wire.PayloadLocation, error) {
	if err := reference.Validate(); err != nil {
		return nil, nil, err
	}
	id := reference.GetID()
	s.mutex.Lock()
	pinned := s.entries[id]
	for pinned != nil && pinned.deletionDone != nil {
		deletionDone := pinned.deletionDone
		s.mutex.Unlock()
		<-deletionDone
		s.mutex.Lock()
		pinned = s.entries[id]
	}
	if pinned == nil {
		pinned = &entry{id: id}
		s.entries[id] = pinned
	}
	pinned.pinCount++
	location := pinned.location
	s.mutex.Unlock()

	var err error
	if location == nil {
		location, err = readLocation(s.engine, id)
		s.mutex.Lock()
		pinned.setLocation(location)
		s.mutex.Unlock()
	}
	if err = errors.Join(err, checkIdentity(reference, location)); err != nil {
		s.unpinEntry(pinned)
		return nil, nil, err
	}
	return pinned, location, nil
}

// checkIdentity refuses a second content under one ID.
func checkIdentity(reference *wire.PayloadReference, location *wire.PayloadLocation) error {
	if location == nil || reference.Length == location.Reference.Length && slices.Equal(reference.BlockChecksums, location.Reference.BlockChecksums) {
		return nil
	}
	return fmt.Errorf("payload %x is stored with another length or other checksums", reference.GetID())
}

func (s *Store) getLocation(pinned *entry) *wire.PayloadLocation {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return pinned.location
}

// watchEntry returns the channels of a pinned entry. writeDone may be nil.
func (s *Store) watchEntry(pinned *entry) (stored, writeDone <-chan struct{}) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if pinned.stored == nil {
		pinned.stored = make(chan struct{})
		if pinned.location != nil {
			close(pinned.stored)
		}
	}
	return pinned.stored, pinned.writeDone
}

func (s *Store) unpinEntry(pinned *entry) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	pinned.pinCount--
	s.evictEntry(pinned)
}

// evictEntry forgets an entry that protects nothing. The caller holds mutex.
func (s *Store) evictEntry(candidate *entry) {
	if !candidate.isProtected() && candidate.deletionDone == nil {
		delete(s.entries, candidate.id)
	}
}

// Pin prevents the payload from being freed until Unpin. It returns false, and
// pins nothing, if the payload is absent.
func (s *Store) Pin(reference *wire.PayloadReference) bool {
	pinned, location, err := s.pinEntry(reference)
	if err != nil {
		s.config.Logger.Error("cannot pin payload", "error", err)
		return false
	}
	if location == nil {
		s.unpinEntry(pinned)
	}
	return location != nil
}

// Restage gives the payload a new staging timeout, if it is present.
func (s *Store) Restage(reference *wire.PayloadReference) {
	if !s.Pin(reference) {
		return
	}
	defer s.Unpin(reference)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.entries[reference.GetID()].stagingDeadline = time.Now().Add(StagingTimeout)
}

// Unpin ends one successful Pin, Exchange.Acquire or Exchange.Pull.
func (s *Store) Unpin(reference *wire.PayloadReference) {
	s.mutex.Lock()
	pinned := s.entries[reference.GetID()]
	isPinned := pinned != nil && pinned.pinCount > 0
	s.mutex.Unlock()
	if !isPinned {
		panic(fmt.Sprintf("payload: Unpin of %x without a pin", reference.GetID()))
	}
	s.unpinEntry(pinned)
}

// AddReference records in batch that holder needs the payload, and ends its
// staging timeout. Until batch is committed, the caller keeps a pin or another
// committed reference. Adding a holder twice equals adding it once.
//
// The location record precedes batch in the engine's log, so it is durable no later.
func (s *Store) AddReference(batch *engine.Batch, reference *wire.PayloadReference, holder []byte) error {
	id := reference.GetID()
	s.mutex.Lock()
	if staged := s.entries[id]; staged != nil {
		staged.stagingDeadline = time.Time{}
		s.evictEntry(staged)
	}
	s.mutex.Unlock()
	return batch.Set(encodeHolderKey(id, holder), nil)
}

// RemoveReference records in batch that holder, which may be absent, no longer
// needs the payload. The collector frees a payload with no holder and no pin.
func (s *Store) RemoveReference(batch *engine.Batch, reference *wire.PayloadReference, holder []byte) error {
	id := reference.GetID()
	return errors.Join(batch.Delete(encodeHolderKey(id, holder)), s.putCandidate(batch, id))
}

// putCandidate uses a new key each time, so that the collector cannot delete a
// candidate that it has not examined.
func (s *Store) putCandidate(batch *engine.Batch, id wire.PayloadID) error {
	return batch.Set(encodeNumericKey(kindCandidate, s.lastSequenceNumber.Add(1)), id[:])
}
