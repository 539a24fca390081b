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
	// read. It is set only after the bytes are durable, and then only IsCorrupt changes.
	location *wire.PayloadLocation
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
	}
}

// pinEntry pins the ID of reference, whether or not the payload is present, and
// returns its location or nil. After success the caller calls unpinEntry.
func (s *Store) pinEntry(reference *wire.PayloadReference) (*entry, *wire.PayloadLocation, error) {
	if err := reference.Validate(); err != nil {
		return nil, nil, err
	}
	if reference.Code != nil {
		return nil, nil, fmt.Errorf("payload %x has an erasure code, expected a copy or a fragment", reference.GetID())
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

// Unpin ends one successful Pin.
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

// AddReference records in batch that holder needs the payload, which counts as missing
// until ConfirmStored. Adding a holder twice equals adding it once.
func (s *Store) AddReference(batch *engine.Batch, reference *wire.PayloadReference, holder []byte) error {
	id := reference.GetID()
	return errors.Join(batch.Set(encodeHolderKey(id, holder), nil), batch.Set(encodeMissingKey(holder, id), nil))
}

// RemoveReference records in batch that holder, which may be absent, no longer
// needs the payload. The collector frees a payload with no holder and no pin.
func (s *Store) RemoveReference(batch *engine.Batch, reference *wire.PayloadReference, holder []byte) error {
	s.endStaging(reference.GetID())
	return s.RemoveHolder(batch, reference.GetID(), holder)
}

// RemoveHolder is RemoveReference for a caller that knows only the ID.
func (s *Store) RemoveHolder(batch *engine.Batch, id wire.PayloadID, holder []byte) error {
	return errors.Join(batch.Delete(encodeHolderKey(id, holder)), batch.Delete(encodeMissingKey(holder, id)), s.putCandidate(batch, id[:]))
}

// RenewStaging restarts the StagingTimeout of a payload that still awaits its first reference.
func (s *Store) RenewStaging(id wire.PayloadID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if staged := s.entries[id]; staged != nil && time.Now().Before(staged.stagingDeadline) {
		staged.stagingDeadline = time.Now().Add(StagingTimeout)
	}
}

func (s *Store) endStaging(id wire.PayloadID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if staged := s.entries[id]; staged != nil {
		staged.stagingDeadline = time.Time{}
		s.evictEntry(staged)
	}
}

// putCandidate uses a new key each time, so that the collector cannot delete a
// candidate that it has not examined.
func (s *Store) putCandidate(batch *engine.Batch, value []byte) error {
	return batch.Set(encodeNumericKey(kindCandidate, s.lastSequenceNumber.Add(1)), value)
}
