package payload

import (
	"encoding/binary"
	"errors"

	"github.com/nereidfs/nereid/internal/net/wire"
	"github.com/nereidfs/nereid/internal/storage/engine"
)

// Retention keeps a payload whose key has left the node without being deleted.
type Retention struct {
	// Generation is the generation of the range that had the key in Group.
	Group, Generation uint64
	ID                wire.PayloadID
}

func (r Retention) encodeKey() []byte {
	return append(encodeNumericKey(kindRetained, r.Group, r.Generation), r.ID[:]...)
}

// Retain records in batch that retention replaces holder.
func (s *Store) Retain(batch *engine.Batch, holder []byte, retention Retention) error {
	return errors.Join(putRetention(batch, retention), s.RemoveHolder(batch, retention.ID, holder))
}

func putRetention(batch *engine.Batch, retention Retention) error {
	key := retention.encodeKey()
	return errors.Join(batch.Set(key, nil), batch.Set(encodeHolderKey(retention.ID, key), nil))
}

// EndRetention undoes Retain in batch.
func (s *Store) EndRetention(batch *engine.Batch, retention Retention) error {
	key := retention.encodeKey()
	return errors.Join(batch.Delete(key), s.RemoveHolder(batch, retention.ID, key))
}

// FindReference returns the length and the checksums with which a payload was stored, or nil if it is absent.
func (s *Store) FindReference(id wire.PayloadID) (*wire.PayloadReference, error) {
	location, err := readLocation(s.engine, id)
	return location.GetReference(), err
}

// IsHeld reports whether a payload, which may be absent, has a key or a retention.
func (s *Store) IsHeld(id wire.PayloadID) (bool, error) {
	return hasHolder(s.engine, id)
}

// HasKey reports whether a payload has a holder in engine.TableReference.
func (s *Store) HasKey(id wire.PayloadID) (hasKey bool, err error) {
	hasKey, _, err = readHolderKinds(s.engine, id)
	return hasKey, err
}

// readHolderKinds combines HasKey and IsHeld.
func readHolderKinds(reader engine.Reader, id wire.PayloadID) (hasKey, isHeld bool, err error) {
	err = scanHolders(reader, id, func(holder []byte) bool {
		hasKey, isHeld = engine.Table(holder[0]) == engine.TableReference, true
		return !hasKey
	})
	return hasKey, isHeld, err
}

// ScanRetentions visits the retentions in group order, until visit returns an error.
func (s *Store) ScanRetentions(visit func(Retention) error) (err error) {
	scanErr := scanRecords(s.engine, engine.GetPrefixSpan(encodeNumericKey(kindRetained)), func(key, _ []byte) bool {
		numbers := key[kindPrefixLength:]
		err = visit(Retention{binary.BigEndian.Uint64(numbers), binary.BigEndian.Uint64(numbers[8:]), wire.PayloadID(numbers[16:])})
		return err == nil
	})
	return errors.Join(err, scanErr)
}

// MeasureHeldBytes returns the length of the first maxPartCount payloads that have a holder, are stored, and are not known to be corrupt,
// plus the argument of SetRetiredBytes.
func (s *Store) MeasureHeldBytes(maxPartCount int) (heldBytes uint64, err error) {
	var lastID wire.PayloadID
	scanErr := scanRecords(s.engine, engine.GetPrefixSpan(encodeNumericKey(kindHolder)), func(key, _ []byte) bool {
		id := wire.PayloadID(key[kindPrefixLength:])
		if id == lastID {
			return true
		}
		location, readErr := readLocation(s.engine, id)
		if lastID, err = id, readErr; location != nil && !location.IsCorrupt {
			heldBytes, maxPartCount = heldBytes+uint64(location.GetReference().GetLength()), maxPartCount-1
		}
		return err == nil && maxPartCount > 0
	})
	return heldBytes + uint64(s.retiredBytes.Load()), errors.Join(err, scanErr)
}

// ScanAllHolders reads the whole index, until visit returns an error. holder is valid only during the call.
func (s *Store) ScanAllHolders(visit func(holder []byte, id wire.PayloadID) error) (err error) {
	scanErr := scanRecords(s.engine, engine.GetPrefixSpan(encodeNumericKey(kindHolder)), func(key, _ []byte) bool {
		err = visit(key[kindPrefixLength+idLength:], wire.PayloadID(key[kindPrefixLength:]))
		return err == nil
	})
	return errors.Join(err, scanErr)
}
