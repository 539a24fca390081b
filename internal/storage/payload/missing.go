package payload

import (
	"bytes"
	"errors"
	"slices"

	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
)

const idLength = len(wire.PayloadID{})

func encodeMissingKey(holder []byte, id wire.PayloadID) []byte {
	return slices.Concat(encodeNumericKey(kindMissing), holder, id[:])
}

// ScanMissing visits, in order, the holders within span whose payloads may be absent
// or corrupt, until visit returns false. holder is valid only during the call.
func (s *Store) ScanMissing(span engine.Span, visit func(holder []byte, id wire.PayloadID) bool) error {
	prefix := encodeNumericKey(kindMissing)
	return scanRecords(s.engine, engine.Span{Start: slices.Concat(prefix, span.Start), End: slices.Concat(prefix, span.End)}, func(key, _ []byte) bool {
		return visit(key[len(prefix):len(key)-idLength], wire.PayloadID(key[len(key)-idLength:]))
	})
}

// IsStored reports whether the payload is present, and not known to be corrupt.
func (s *Store) IsStored(reference *wire.PayloadReference) (bool, error) {
	location, err := readLocation(s.engine, reference.GetID())
	return location != nil && !location.IsCorrupt, err
}

// ConfirmStored is IsStored for a payload whose holder is committed. If it is true,
// the payload is no longer missing, and from then on lives as long as its holders.
func (s *Store) ConfirmStored(reference *wire.PayloadReference, holder []byte) (bool, error) {
	pinned, _, err := s.pinEntry(reference)
	if err != nil {
		return false, err
	}
	defer s.unpinEntry(pinned)
	s.corruptionMutex.RLock()
	defer s.corruptionMutex.RUnlock()
	if location := s.getLocation(pinned); location == nil || location.IsCorrupt {
		return false, nil
	}
	s.endStaging(pinned.id)
	return true, s.engine.Delete(encodeMissingKey(holder, pinned.id), engine.NoSync)
}

// markCorrupt records a payload as missing for its keys. It keeps the bytes, whose other blocks may be intact.
func (s *Store) markCorrupt(pinned *entry, cause error) {
	s.corruptionMutex.Lock()
	defer s.corruptionMutex.Unlock()
	if s.getLocation(pinned).IsCorrupt {
		return
	}
	s.setCorrupt(pinned, true)
	err := scanHolders(s.engine, pinned.id, func(holder []byte) bool {
		if !bytes.HasPrefix(holder, encodeNumericKey(kindRetained)) {
			s.markMissing(pinned.id, holder)
		}
		return true
	})
	s.allocator.updateSegment(s.getLocation(pinned).SegmentId, func(target *segment) { target.hasFailedRead = true })
	s.corruptCount.Add(1)
	s.config.Logger.Warn("corrupt payload", "error", errors.Join(cause, err))
}

func (s *Store) markMissing(id wire.PayloadID, holder []byte) {
	batch := s.engine.NewBatch()
	s.commitBatch(batch, batch.Set(encodeMissingKey(holder, id), nil))
	// A concurrent removal of the holder may have preceded that record.
	if _, closer, err := s.engine.Get(encodeHolderKey(id, holder)); err == nil {
		_ = closer.Close()
	} else if errors.Is(err, engine.ErrNotFound) {
		batch = s.engine.NewBatch()
		s.commitBatch(batch, batch.Delete(encodeMissingKey(holder, id)))
	}
}

// setCorrupt requires corruptionMutex.
func (s *Store) setCorrupt(pinned *entry, isCorrupt bool) {
	location := s.getLocation(pinned).CloneVT()
	location.IsCorrupt = isCorrupt
	batch := s.engine.NewBatch()
	s.commitBatch(batch, batch.SetEncoded(encodeLocationKey(pinned.id), location.SizeVT(), location.MarshalToSizedBufferVT))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	pinned.location = location
}
